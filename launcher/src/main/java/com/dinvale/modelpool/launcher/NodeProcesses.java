package com.dinvale.modelpool.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The node processes of a cluster on this host: starting, signalling and stopping them. Thread-safe. */
public final class NodeProcesses implements AutoCloseable {
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(90);
    private static final int LOG_TAIL_LINES = 8;

    private final ProcessSpawner workerSpawner = new ProcessSpawner();
    private final Map<String, ClusterNode> nodesById = new LinkedHashMap<>();
    private final Map<String, Long> startTicksById = new HashMap<>();

    /** Starts no node. */
    public NodeProcesses(List<ClusterNode> nodes) {
        nodes.forEach(node -> nodesById.put(node.id(), node));
    }

    public synchronized List<ClusterNode> getNodes() {
        return List.copyOf(nodesById.values());
    }

    /** Returns the node with the id of its newest process. */
    public synchronized ClusterNode getNode(String id) {
        ClusterNode node = nodesById.get(id);
        if (node == null) {
            throw new InvalidInputException("the cluster has no node '" + id + "' on this host");
        }
        return node;
    }

    /** Starts a node, once its previous process has exited. Does not wait until it is ready. */
    public void startNode(String id, boolean wipeDisk) {
        waitForExit(id);
        ClusterNode node = getNode(id);
        if (wipeDisk) {
            Directories.deleteDirectory(Path.of(node.dataDir()));
        }
        Directories.createDirectory(Path.of(node.logFile()).resolveSibling(""));
        synchronized (this) {
            long pid = spawnNode(node);
            nodesById.put(id, node.withPid(pid));
            ProcessStat.read(pid).ifPresent(stat -> startTicksById.put(id, stat.startTicks()));
        }
    }

    /** Linux divides a session's scheduler weight among its runnable threads, so only workers share a session. */
    private long spawnNode(ClusterNode node) {
        if (node.hasRole(NodeRole.WORKER)) {
            return workerSpawner.spawnProcess(node.command(), node.logFile());
        }
        try (ProcessSpawner spawner = new ProcessSpawner()) {
            return spawner.spawnProcess(node.command(), node.logFile());
        }
    }

    /** Sends SIGKILL to the node and its children. */
    public void killNode(String id) {
        signalNode(id, Posix.SIGKILL, -1);
    }

    /** Sends SIGSTOP to the node and its children. */
    public void pauseNode(String id) {
        signalNode(id, Posix.SIGSTOP, -1);
    }

    public void resumeNode(String id) {
        signalNode(id, Posix.SIGCONT, -1);
    }

    /** Sends SIGTERM to the node alone, which then drains. */
    public void terminateNode(String id) {
        signalNode(id, Posix.SIGTERM, 1);
    }

    public void waitForExit(String id) {
        Polling.waitUntil(EXIT_TIMEOUT, () -> id + " to exit", () -> !isRunning(id));
    }

    /** Compares start times too, because the id of a dead process may have been reused. */
    public synchronized boolean isRunning(String id) {
        Long startTicks = startTicksById.get(id);
        return startTicks != null
                && ProcessStat.read(getNode(id).pid())
                        .filter(stat -> stat.isAlive() && stat.startTicks() == startTicks)
                        .isPresent();
    }

    /** Throws with the end of the node's log if its process has exited. */
    public void checkRunning(String id) {
        if (!isRunning(id)) {
            throw new OperationFailedException(id + " exited; " + readLogTail(id));
        }
    }

    public String readLogTail(String id) {
        String logFile = getNode(id).logFile();
        try {
            List<String> lines = new String(Files.readAllBytes(Path.of(logFile)), UTF_8)
                    .lines()
                    .toList();
            return logFile + " ends with:\n"
                    + String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()));
        } catch (IOException e) {
            return "cannot read " + logFile + ": " + e;
        }
    }

    private void signalNode(String id, int signal, int pidSign) {
        if (isRunning(id)) {
            Posix.sendSignal(pidSign * getNode(id).pid(), signal);
        }
    }

    /**
     * Kills every process that runs one of {@code nodes}, also one that someone else restarted, and waits for it. Every
     * node recovers from SIGKILL, and with the whole cluster stopping there is nothing to drain to.
     */
    public static void killAll(Collection<ClusterNode> nodes) {
        Set<String> dataDirectories = nodes.stream().map(ClusterNode::dataDir).collect(Collectors.toSet());
        List<Long> pids = ProcessHandle.allProcesses()
                .map(ProcessHandle::pid)
                .filter(pid -> {
                    List<String> arguments = readArguments(pid);
                    int index = arguments.indexOf(NodeCommands.DATA_DIRECTORY_OPTION) + 1;
                    return index > 0 && index < arguments.size() && dataDirectories.contains(arguments.get(index));
                })
                .toList();
        for (long pid : pids) {
            Posix.sendSignal(-pid, Posix.SIGKILL);
            Posix.sendSignal(pid, Posix.SIGKILL);
        }
        Polling.waitUntil(
                EXIT_TIMEOUT, () -> "the nodes to exit", () -> pids.stream().noneMatch(ProcessStat::isAlive));
    }

    private static List<String> readArguments(long pid) {
        try {
            String arguments = new String(Files.readAllBytes(Path.of("/proc", Long.toString(pid), "cmdline")), UTF_8);
            return arguments.isEmpty() ? List.of() : List.of(arguments.split("\0"));
        } catch (IOException e) {
            return List.of();
        }
    }

    /** Kills every node. */
    public void stopNodes() {
        getNodes().forEach(node -> killNode(node.id()));
        killAll(getNodes());
        getNodes().forEach(node -> waitForExit(node.id()));
    }

    /** Leaves the nodes running. */
    @Override
    public void close() {
        workerSpawner.close();
    }
}
