package com.dinvale.modelpool.worker.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.runtime.Linux;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies what model processes print to the worker's log, which never blocks. They share one pipe, because a thread for
 * each would add a twentieth to the threads of a machine with many workers.
 */
final class ProcessLog implements AutoCloseable {
    /** A longer line is logged in pieces. */
    private static final int BUFFER_BYTES = 4096;

    private static final Logger LOG = LoggerFactory.getLogger(ProcessLog.class);

    private final int writeDescriptor;

    ProcessLog() throws IOException {
        int[] descriptors = Linux.createPipe();
        writeDescriptor = descriptors[1];
        InputStream input = new FileInputStream(getFile(descriptors[0]));
        Linux.closeDescriptor(descriptors[0]);
        Thread.ofPlatform().name("model-log").daemon().start(() -> copyLines(input));
    }

    private static File getFile(int descriptor) {
        return new File("/proc/self/fd/" + descriptor);
    }

    ProcessBuilder.Redirect getRedirect() {
        return ProcessBuilder.Redirect.appendTo(getFile(writeDescriptor));
    }

    private static void copyLines(InputStream source) {
        byte[] buffer = new byte[BUFFER_BYTES];
        try (InputStream input = source) {
            for (int byteCount = input.read(buffer); byteCount > 0; byteCount = input.read(buffer)) {
                new String(buffer, 0, byteCount, UTF_8)
                        .lines()
                        .filter(line -> !line.isBlank())
                        .forEach(line -> LOG.info("model process: {}", line));
            }
        } catch (IOException e) {
            LOG.warn("cannot read the output of the model processes: {}", e.toString());
        }
    }

    /** No process may be started afterwards. The thread ends with the last running one. */
    @Override
    public void close() {
        Linux.closeDescriptor(writeDescriptor);
    }
}
