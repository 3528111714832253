package com.dinvale.modelpool.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** One tab of a headless Chromium that reaches only loopback. It is driven by the DevTools protocol over a pipe. */
final class HeadlessBrowser implements AutoCloseable {
    private final Process process;
    private final Map<Integer, CompletableFuture<JsonNode>> repliesById = new ConcurrentHashMap<>();
    private final List<String> scriptErrors = new CopyOnWriteArrayList<>();
    private String sessionId = "";

    static boolean isInstalled() {
        return CommandResult.runCommand(List.of("env", "chromium", "--version")).exitStatus() == 0;
    }

    HeadlessBrowser(Path directory) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                "bash",
                "-c",
                "exec chromium \"$@\" 3<&0 4>&1 </dev/null >&2",
                "chromium",
                "--headless",
                "--remote-debugging-pipe",
                "--user-data-dir=" + Files.createDirectories(directory),
                "--no-first-run",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--disable-quic",
                "--disable-gpu",
                "--disable-dev-shm-usage"));
        if (new UnixSystem().getUid() == 0) {
            // Chromium does not start as root otherwise.
            command.add("--no-sandbox");
        }
        process = new ProcessBuilder(command)
                .redirectError(directory.resolve("chromium.log").toFile())
                .start();
        Thread.ofPlatform().daemon().start(this::readMessages);
        String targetId = callMethod("Target.createTarget", Map.of("url", "about:blank"))
                .path("targetId")
                .asString();
        sessionId = callMethod("Target.attachToTarget", Map.of("targetId", targetId, "flatten", true))
                .path("sessionId")
                .asString();
        callMethod("Runtime.enable", Map.of());
        // The console does not refresh a hidden tab.
        callMethod("Emulation.setFocusEmulationEnabled", Map.of("enabled", true));
    }

    private void readMessages() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            for (int next; (next = process.getInputStream().read()) >= 0; ) {
                if (next == 0) {
                    handleMessage(JsonMapper.shared().readTree(bytes.toByteArray()));
                    bytes.reset();
                } else {
                    bytes.write(next);
                }
            }
        } catch (IOException e) {
            repliesById.values().forEach(reply -> reply.completeExceptionally(e));
        }
    }

    private void handleMessage(JsonNode message) {
        if (message.has("id")) {
            repliesById.get(message.path("id").asInt()).complete(message);
        } else if (message.path("method").asString().equals("Runtime.exceptionThrown")) {
            scriptErrors.add(message.path("params").toString());
        }
    }

    private JsonNode sendCommand(String method, Map<String, Object> parameters) {
        int id = repliesById.size();
        CompletableFuture<JsonNode> reply = new CompletableFuture<>();
        repliesById.put(id, reply);
        ObjectNode message = JsonMapper.shared().valueToTree(Map.of("id", id, "method", method, "params", parameters));
        if (!sessionId.isEmpty()) {
            message.put("sessionId", sessionId);
        }
        try {
            process.getOutputStream().write((message + "\0").getBytes(UTF_8));
            process.getOutputStream().flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return reply.orTimeout(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
    }

    private JsonNode callMethod(String method, Map<String, Object> parameters) {
        JsonNode reply = sendCommand(method, parameters);
        assertThat(reply.has("error") || reply.path("result").has("exceptionDetails"))
                .as("%s %s: %s", method, parameters, reply)
                .isFalse();
        return reply.path("result");
    }

    void openUrl(String url) {
        callMethod("Page.navigate", Map.of("url", url));
    }

    JsonNode evaluateScript(String expression) {
        return callMethod("Runtime.evaluate", Map.of("expression", expression, "returnByValue", true))
                .at("/result/value");
    }

    /** Returns the visible text, which is empty while a navigation replaces the document. */
    String readText() {
        return sendCommand("Runtime.evaluate", Map.of("expression", "document.body.innerText"))
                .at("/result/result/value")
                .asString("");
    }

    List<String> getScriptErrors() {
        return scriptErrors;
    }

    /** Returns once no process writes to the profile directory. */
    @Override
    public void close() throws IOException {
        List<ProcessHandle> descendants = process.descendants().toList();
        // At the end of its input, Chromium deletes its temporary directory and exits.
        process.getOutputStream().close();
        process.onExit().completeOnTimeout(process, 10, TimeUnit.SECONDS).join();
        process.destroyForcibly().onExit().join();
        descendants.forEach(ProcessHandle::destroyForcibly);
        // An orphan stays a zombie where no init process reaps it, and a zombie has no command.
        TestCluster.waitUntil(
                "the exit of Chromium's processes",
                () -> descendants.stream()
                        .allMatch(child ->
                                !child.isAlive() || child.info().command().isEmpty()));
    }
}
