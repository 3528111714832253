package com.dinvale.modelpool.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.util.List;

/**
 * Starts processes that outlive this one, each leading its own process group. They share one new session, because Linux
 * schedules sessions as groups and thread priorities have no effect between groups; it gets the weight of the caller's session. They are children of a small shell,
 * which spares this JVM a thread for each.
 */
final class ProcessSpawner implements AutoCloseable {
    /** Reads NUL-terminated fields: an argument count, a log file and the arguments. Prints the process id. */
    private static final String SCRIPT = """
            read -r _ _ session_nice <"/proc/$PPID/autogroup" && echo "$session_nice" >/proc/self/autogroup
            while IFS= read -r -d '' count && IFS= read -r -d '' log_file; do
              mapfile -d '' -n "$count" arguments
              # setsid keeps its process id only if it does not already lead a process group.
              if [[ ${arguments[0]} == setsid ]]; then set +m; else set -m; fi
              "${arguments[@]}" </dev/null >>"$log_file" 2>&1 &
              echo "$!"
              disown
            done
            """;

    private final Writer requests;
    private final BufferedReader replies;

    ProcessSpawner() {
        try {
            Process shell = new ProcessBuilder("setsid", "bash", "-c", SCRIPT)
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            requests = shell.outputWriter(UTF_8);
            replies = shell.inputReader(UTF_8);
        } catch (IOException e) {
            throw new OperationFailedException("cannot run setsid and bash: " + e.getMessage(), e);
        }
    }

    synchronized long spawnProcess(List<String> command, String logFile) {
        try {
            requests.write(command.size() + "\0" + logFile + "\0" + String.join("\0", command) + "\0");
            requests.flush();
            return Long.parseLong(String.valueOf(replies.readLine()));
        } catch (IOException | NumberFormatException e) {
            throw new OperationFailedException(
                    "cannot start the process that logs to " + logFile + ": " + ErrorMessages.describeError(e), e);
        }
    }

    /** Leaves the processes running. */
    @Override
    public synchronized void close() {
        try {
            requests.close();
        } catch (IOException e) {
            throw new OperationFailedException(
                    "cannot close the process spawner: " + ErrorMessages.describeError(e), e);
        }
    }
}
