package com.dinvale.modelpool.worker.process;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The worker's session. Outside a cgroup with the CPU controller, Linux divides CPU time between sessions (autogroups)
 * first, so no thread priority ranks a critical model above another session or a kernel thread.
 */
final class SchedulingSession {
    /** 28 times the weight of a process with nice 0. */
    private static final int RAISED_NICE = -15;

    private static final int SESSION_FIELD_INDEX = 3;
    private static final Logger LOG = LoggerFactory.getLogger(SchedulingSession.class);

    private final Path processDirectory;
    private boolean raised;

    /** {@code processDirectory} is {@code /proc/self}. */
    SchedulingSession(Path processDirectory) {
        this.processDirectory = processDirectory;
    }

    /** Returns whether the worker leads the session, which then holds only the worker and its model processes. */
    boolean isOwned() {
        try {
            String stat = Files.readString(processDirectory.resolve("stat"), StandardCharsets.ISO_8859_1);
            String sessionId = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[SESSION_FIELD_INDEX];
            return stat.startsWith(sessionId + " ");
        } catch (IOException e) {
            return false;
        }
    }

    /** Raises or restores the weight of an owned session. Without {@code CAP_SYS_NICE} the weight stays as it is. */
    void setRaised(boolean next) {
        if (next == raised || !isOwned()) {
            return;
        }
        raised = next;
        try {
            Files.writeString(processDirectory.resolve("autogroup"), Integer.toString(next ? RAISED_NICE : 0));
        } catch (IOException e) {
            LOG.debug("cannot set the nice value of the session", e);
        }
    }
}
