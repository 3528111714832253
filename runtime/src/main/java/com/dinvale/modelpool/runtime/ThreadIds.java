package com.dinvale.modelpool.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The kernel's thread ids. Unlike {@link Linux}, this needs no native call, so it adds nothing to a process's start. */
public final class ThreadIds {
    private ThreadIds() {}

    public static int getCurrent() throws IOException {
        return Integer.parseInt(Files.readSymbolicLink(Path.of("/proc/thread-self"))
                .getFileName()
                .toString());
    }
}
