package com.dinvale.modelpool.runtime;

/**
 * The frames between a worker and a model process. The process opens one control connection and one connection per slot
 * to the worker's Unix socket, so that a request goes straight to the thread that runs it.
 *
 * <p>A frame is a 4-byte big-endian body length, a kind byte and the body. Numbers in a body are big-endian, and text is
 * UTF-8.
 */
public final class ModelProtocol {
    /** Name of the worker's socket in the working directory of its model processes. */
    public static final String SOCKET_NAME = "models.sock";

    public static final int PREFIX_BYTES = 5;
    public static final int MAX_BODY_BYTES = 76 << 20;

    /** The slot index of the control connection. */
    public static final int CONTROL_INDEX = -1;

    /** First frame of every connection: the 8-byte launch id, the 4-byte slot index and the 4-byte thread id. */
    public static final byte HELLO = 0;

    /** To the process: the 8-byte monotonic time of the hand-over, the 8-byte memory size and the artifact's path. */
    public static final byte LOAD = 1;

    /** From the process: the 8-byte time of a warm-up request and a {@link Signature}. */
    public static final byte LOADED = 2;

    /** On any connection; the process answers with the same frame. */
    public static final byte PROBE = 3;

    /** To the process on a slot connection: a tensor batch. */
    public static final byte REQUEST = 4;

    /** From the process: a tensor batch. */
    public static final byte RESULT = 5;

    /** From the process: why it rejected a request's inputs. */
    public static final byte INVALID_INPUT = 6;

    /** From the process: why a load or a request failed. */
    public static final byte FAILED = 7;

    private ModelProtocol() {}
}
