package com.dinvale.modelpool.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Runs several commands in one JVM, so that the training of the client commands records them all in one cache. */
@Command(
        name = "replay",
        hidden = true,
        description = "Run the commands in FILE, one a line, with tabs between the arguments.")
public final class ReplayCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE")
    Path file = Path.of("");

    @Override
    public Integer call() throws IOException {
        for (String line : Files.readAllLines(file)) {
            String[] arguments = line.split("\t");
            int status = Main.createCommandLine(arguments).execute(arguments);
            if (status != 0) {
                return status;
            }
        }
        return 0;
    }
}
