package com.dinvale.modelpool.worker.process;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Libc;
import com.dinvale.modelpool.runtime.Linux;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * Reads the lines that model processes print. Each has a pipe of its own, which keeps its last words if it crashes. One thread
 * polls them all, because one for each would add a twentieth to the threads of a machine with many workers.
 */
final class ProcessLog implements AutoCloseable {
    /** A longer line is split. */
    private static final int MAX_LINE_BYTES = 4096;

    private static final int POLLIN = 1;
    private static final int POLL_REQUEST_BYTES = 8;
    private static final int POLL_RESULT_OFFSET = 6;
    private static final MemorySegment POLL = Libc.findFunction("poll");
    private static final MemorySegment READ = Libc.findFunction("read");
    private static final MemorySegment WRITE = Libc.findFunction("write");

    private final MemorySegment buffer = Arena.ofAuto().allocate(MAX_LINE_BYTES);
    private final MemorySegment wakeUpByte = Arena.ofAuto().allocate(1);
    private final Queue<Pipe> addedPipes = new ConcurrentLinkedQueue<>();
    private final int wakeUpDescriptor;

    private record Pipe(int descriptor, Consumer<String> listener, ByteArrayOutputStream line) {
        Pipe(int descriptor, Consumer<String> listener) {
            this(descriptor, listener, new ByteArrayOutputStream());
        }

        void endLine() {
            String text = line.toString(UTF_8);
            line.reset();
            if (!text.isBlank()) {
                listener.accept(text);
            }
        }
    }

    ProcessLog() throws IOException {
        int[] descriptors = Linux.createPipe();
        wakeUpDescriptor = descriptors[1];
        addedPipes.add(new Pipe(descriptors[0], _ -> {}));
        Thread.ofPlatform().name("model-log").daemon().start(this::pollPipes);
    }

    /** Starts a process. {@code listener} gets each line of its output and its errors on this log's thread, and must not block. */
    Process startProcess(ProcessBuilder builder, Consumer<String> listener) throws IOException {
        int[] descriptors = Linux.createPipe();
        try {
            return builder.redirectOutput(ProcessBuilder.Redirect.appendTo(new File("/proc/self/fd/" + descriptors[1])))
                    .redirectErrorStream(true)
                    .start();
        } finally {
            Linux.closeDescriptor(descriptors[1]);
            addedPipes.add(new Pipe(descriptors[0], listener));
            wakeUpByte.set(JAVA_BYTE, 0, (byte) '\n');
            Libc.callFunction(WRITE, wakeUpDescriptor, wakeUpByte.address(), 1, 0);
        }
    }

    private void pollPipes() {
        List<Pipe> pipes = new ArrayList<>();
        MemorySegment requests = MemorySegment.NULL;
        while (true) {
            for (Pipe added; (added = addedPipes.poll()) != null; ) {
                pipes.add(added);
            }
            if (pipes.isEmpty()) {
                return;
            }
            if (requests.byteSize() < (long) pipes.size() * POLL_REQUEST_BYTES) {
                requests = Arena.ofAuto().allocate(2L * pipes.size() * POLL_REQUEST_BYTES, Integer.BYTES);
            }
            for (int index = 0; index < pipes.size(); index++) {
                long offset = (long) index * POLL_REQUEST_BYTES;
                requests.set(JAVA_INT, offset, pipes.get(index).descriptor());
                requests.set(JAVA_SHORT, offset + Integer.BYTES, (short) POLLIN);
                requests.set(JAVA_SHORT, offset + POLL_RESULT_OFFSET, (short) 0);
            }
            Libc.callFunction(POLL, requests.address(), pipes.size(), -1, 0);
            for (int index = pipes.size() - 1; index >= 0; index--) {
                if (requests.get(JAVA_SHORT, (long) index * POLL_REQUEST_BYTES + POLL_RESULT_OFFSET) != 0
                        && !readPipe(pipes.get(index))) {
                    Linux.closeDescriptor(pipes.remove(index).descriptor());
                }
            }
        }
    }

    /** Reads once, so that a process that floods its pipe delays no other. Returns false at the end of the pipe. */
    private boolean readPipe(Pipe pipe) {
        int byteCount = Libc.callFunction(READ, pipe.descriptor(), buffer.address(), MAX_LINE_BYTES, 0);
        for (int index = 0; index < byteCount; index++) {
            byte next = buffer.get(JAVA_BYTE, index);
            if (next == '\n' || next == '\r' || pipe.line().size() == MAX_LINE_BYTES) {
                pipe.endLine();
            }
            if (next != '\n' && next != '\r') {
                pipe.line().write(next);
            }
        }
        if (byteCount == 0) {
            pipe.endLine();
        }
        return byteCount != 0;
    }

    /** No process may be started afterwards. The thread ends with the last running one. */
    @Override
    public void close() {
        Linux.closeDescriptor(wakeUpDescriptor);
    }
}
