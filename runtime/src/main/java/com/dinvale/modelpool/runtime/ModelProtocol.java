package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.ProcessSharing;

/**
 * The frames between a worker and a model process. The process opens one control connection and one connection per
 * request thread to the worker's Unix socket, so that a request goes straight to the thread that runs it.
 *
 * <p>A frame is a 4-byte big-endian body length, a kind byte and the body. In a frame from the process, the body follows
 * the 8-byte CPU time and the 8-byte blocked time of the batch that it answers, or zeros, and the 8-byte number of the
 * last {@link #REQUEST} that it has read from the connection, counted from 1. The worker closes the connection if that is
 * not the last one that it has sent.
 * Numbers are big-endian, and text is UTF-8.
 */
public final class ModelProtocol {
    /** Name of the worker's socket in the working directory of its model processes. */
    public static final String SOCKET_NAME = "models.sock";

    public static final int PREFIX_BYTES = 5;
    public static final int REPLY_PREFIX_BYTES = PREFIX_BYTES + 3 * Long.BYTES;
    public static final int CHILD_RESULT_HEADER_BYTES = Long.BYTES + Integer.BYTES;
    public static final int MAX_BODY_BYTES = 76 << 20;

    /** What a runtime may add to the model's memory: heap, compiled code and thread stacks, or an interpreter. */
    public static final long RUNTIME_HEADROOM_BYTES = 64 << 20;

    /** What a shared ONNX process keeps for the tensors of later requests, at most. */
    public static final long SHARED_WORKING_BYTES = ProcessSharing.WORKING_BYTES + RUNTIME_HEADROOM_BYTES;

    /** The id of the model in a process of its own. The models of a shared process have others. */
    public static final int SOLE_MODEL_ID = 0;

    /** A request exists as a frame, as tensors, as outputs and as a reply. */
    public static final int REQUEST_COPY_COUNT = 4;

    /** Exit status: the model's program has failed a request, and is no longer ready. */
    public static final int UNREADY_STATUS = 119;

    /** Exit status: the model exceeds its memory, and no single request can be stopped instead. */
    public static final int OUT_OF_MEMORY_STATUS = 121;

    /** Exit status: something else has stopped the model's program. */
    public static final int STOPPED_STATUS = 122;

    /** Exit status: a file of the unpacked artifact has changed. */
    public static final int ARTIFACT_CHANGED_STATUS = 123;

    /** A request id: the 4-byte id of its thread, and its 8-byte number among that thread's requests, from 1. */
    public static final int REQUEST_ID_BYTES = 12;

    /** The thread index of the control connection. */
    public static final int CONTROL_INDEX = -1;

    /** First frame of every connection: the 8-byte launch id, the 4-byte thread index and the 4-byte thread id. */
    public static final byte HELLO = 0;

    /** To the process: the 8-byte monotonic time of the hand-over, the 8-byte sizes of the model's memory, of the limit for its load and of what it may lock, the 4-byte number of threads of a request, and the artifact's path, which a NUL and the path of its environment may follow. */
    public static final byte LOAD = 1;

    /**
     * From the process: the 8-byte time of a warm-up request, the 8-byte size of the archive's mapped files, the 4-byte number of batches that it can hold, the name of a
     * {@link Suspension}, a {@link Signature}, and the 4-byte id of each thread that helps requests to compute.
     */
    public static final byte LOADED = 2;

    /** To the process: any number of request ids. From the process: the 8-byte CPU time of each so far. */
    public static final byte PROBE = 3;

    /**
     * To the process on a request thread's connection: a batch of requests. The body has the 4-byte id of the model, the 4-byte number of its slots,
     * a 4-byte 1 if the requests may be joined and else 0, the 4-byte number of its requests, the 4-byte size of each, and then the tensor batch of each. For
     * Python, the 8-byte time at which each is stopped and their tenant follow. The process answers
     * with one frame for each request, in their order, or with one {@link #BATCH_TOO_LARGE}.
     */
    public static final byte REQUEST = 4;

    /** From the process: a tensor batch. */
    public static final byte RESULT = 5;

    /** From the process: why it rejected a request's inputs. */
    public static final byte INVALID_INPUT = 6;

    /** From the process: why a load or a request failed. */
    public static final byte FAILED = 7;

    /** From the process: a load or a request has failed to allocate memory. */
    public static final byte OUT_OF_MEMORY = 8;

    /** To the process: the id of a request that should end at once, with any reply. */
    public static final byte CANCEL = 9;

    /** To the process: the id of a request that has lost its slot. */
    public static final byte SUSPEND = 10;

    /** To the process: the id of a request that has a slot again. */
    public static final byte RESUME = 11;

    /** To the process: start another request thread. A thread exits when its connection closes. */
    public static final byte ADD_THREAD = 12;

    /** From the process: a load has failed, because the disk lacks space for this 8-byte number of bytes. */
    public static final byte DISK_FULL = 13;

    /** From the process: a load has failed, because pages of the archive's files were evicted meanwhile. */
    public static final byte FILES_EVICTED = 14;

    /** From the process: which limit the outputs for a request's inputs exceed. */
    public static final byte OUTPUTS_TOO_LARGE = 15;

    /** From the process, unasked: text for the message of the replica's failure, if one follows. */
    public static final byte DETAIL = 16;

    /** From the process: it lacks the memory for the frame of a batch. */
    public static final byte BATCH_TOO_LARGE = 17;

    /**
     * To the process: the id of a batch whose requests run one after another, and which is overdue. It should give up all
     * but the running one. From the process, on the batch's connection and after the results of some first requests: the
     * 4-byte index of the one request whose reply still follows.
     */
    public static final byte SPLIT = 18;

    /**
     * To a process without a sole model, on the connection of a thread that has no request: the 4-byte id of a further model,
     * the 8-byte sizes of its memory and of its limit, and the artifact's path. From the process: the 8-byte times of a
     * warm-up request and of the shortest load, the name of a {@link Suspension}, and a {@link Signature}.
     */
    public static final byte LOAD_SHARED = 19;

    /** From the process: why the model of a {@link #LOAD_SHARED} needs a process of its own. */
    public static final byte NOT_SHAREABLE = 20;

    /** To the process, like {@link #LOAD_SHARED}: the 4-byte id of a model that has no request. From it: no body. */
    public static final byte UNLOAD = 21;

    /**
     * From the process, on the connection of a batch of one request: a call to another model. The body has the 4-byte size of
     * its name, a NUL and its version, those, and a tensor batch.
     */
    public static final byte CHILD_CALL = 40;

    /** From the process, after its calls: the batch needs no slot until they end. The body is the 4-byte number of batches that it can hold. */
    public static final byte CHILD_WAIT = 41;

    /** To the process, for each call, once the batch has slots again: the 8-byte number of the batch, the 4-byte size of a failure's message, that, and any result. */
    public static final byte CHILD_RESULT = 42;

    /** From the process: which call of a request had no result. */
    public static final byte DEPENDENCY_FAILED = 43;

    /** From a shared process, unasked: the 4-byte id of a model, and the 8-byte size of its largest request so far. */
    public static final byte MEMORY_PEAK = 22;

    /** How a request is kept from using a slot that it has lost. */
    public enum Suspension {
        /** It computes on its thread. The worker stops the process, or moves the thread to another slot's CPU. In a shared process, {@link #SUSPEND} also blocks the thread before its next operator. */
        SIGNAL,
        /** It only waits, and {@link #SUSPEND} stops its timer. */
        TIMER,
        /** Another program computes it, which the process stops on {@link #SUSPEND} and binds like its own threads. */
        DELEGATED
    }

    private ModelProtocol() {}
}
