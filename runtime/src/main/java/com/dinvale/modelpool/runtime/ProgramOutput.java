package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.stream.Collectors;

/** Copies what a program prints to the worker's log, and keeps the end of it for the message of a failed load. */
final class ProgramOutput {
    /** A pipe takes a write of this size in full, also while other processes write to it. */
    private static final int BUFFER_BYTES = 4096;

    private static final int MAX_TAIL_LENGTH = 500;

    /** A child of the program may keep the pipe open. */
    private static final Duration END_TIMEOUT = Duration.ofMillis(200);

    private final Thread thread;
    private volatile String tail = "";

    ProgramOutput(InputStream source) {
        thread = Thread.ofPlatform().name("program-output").daemon().start(() -> copyOutput(source));
    }

    private void copyOutput(InputStream source) {
        byte[] buffer = new byte[BUFFER_BYTES];
        OutputStream log = new FileOutputStream(FileDescriptor.err);
        try (InputStream input = source) {
            for (int byteCount = input.read(buffer); byteCount > 0; byteCount = input.read(buffer)) {
                String text = tail + new String(buffer, 0, byteCount, UTF_8);
                tail = text.substring(Math.max(0, text.length() - MAX_TAIL_LENGTH));
                log.write(buffer, 0, byteCount);
            }
        } catch (IOException expected) {
            // The worker is gone.
        }
    }

    /** Returns a clause with the last lines, on one line and without control characters, or nothing if there are none. */
    String describeTail() {
        String lines = tail.lines()
                .map(line -> line.replaceAll("\\p{Cc}", " ").strip())
                .filter(line -> !line.isEmpty())
                .collect(Collectors.joining(" | "));
        return lines.isEmpty() ? "" : "its output ends with: " + lines;
    }

    /** The program must have exited. */
    void waitForEnd() {
        try {
            thread.join(END_TIMEOUT);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
