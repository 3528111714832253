package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** What a finished command printed. */
public record CommandResult(int exitStatus, String output, String errors) {
    public static CommandResult runCommand(List<String> command) {
        try {
            Path output = Files.createTempFile("modelpool-output", null);
            Path errors = Files.createTempFile("modelpool-errors", null);
            Process process = new ProcessBuilder(command)
                    .redirectOutput(output.toFile())
                    .redirectError(errors.toFile())
                    .start();
            process.getOutputStream().close();
            try {
                process.onExit().orTimeout(10, TimeUnit.MINUTES).join();
                return new CommandResult(process.exitValue(), Files.readString(output), Files.readString(errors));
            } finally {
                process.destroy();
                Files.delete(output);
                Files.delete(errors);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Asserts exit status 0, and returns standard output. */
    public String requireSuccess() {
        assertThat(exitStatus)
                .as("exit status; output:%n%s%nerrors:%n%s", output, errors)
                .isZero();
        return output;
    }
}
