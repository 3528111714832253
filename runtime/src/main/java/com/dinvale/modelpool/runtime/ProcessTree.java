package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Lists threads and descendants. Unlike {@link ProcessHandle#descendants}, it does not read every process of the machine. */
public final class ProcessTree {
    /** A tree that still grows after this many listings is forking in a loop. */
    private static final int MAX_LISTING_COUNT = 100;

    private ProcessTree() {}

    /** Returns nothing if the process has exited. */
    public static List<Integer> listThreads(long pid) {
        List<Integer> threadIds = new ArrayList<>();
        for (String name : Objects.requireNonNullElse(new File(getDirectory(pid), "task").list(), new String[0])) {
            threadIds.add(Integer.parseInt(name));
        }
        return threadIds;
    }

    /** Returns the links in {@code /proc/PID/fd}, or nothing if the process has exited. */
    static List<Path> listDescriptors(long pid) {
        return Stream.of(Objects.requireNonNullElse(new File(getDirectory(pid), "fd").listFiles(), new File[0]))
                .map(File::toPath)
                .toList();
    }

    /** Returns parents before their children. */
    public static List<Integer> listDescendants(long pid) {
        List<Integer> pids = new ArrayList<>();
        listThreads(pid).forEach(threadId -> addChildren(threadId, pids));
        return addDescendants(pids);
    }

    /** As {@link #listDescendants}, for a process in which only the threads {@code threadIds} have children. */
    static List<Integer> listDescendantsOfThreads(int... threadIds) {
        List<Integer> pids = new ArrayList<>();
        for (int threadId : threadIds) {
            addChildren(threadId, pids);
        }
        return addDescendants(pids);
    }

    private static List<Integer> addDescendants(List<Integer> pids) {
        for (int index = 0; index < pids.size(); index++) {
            listThreads(pids.get(index)).forEach(threadId -> addChildren(threadId, pids));
        }
        return pids;
    }

    private static void addChildren(int threadId, List<Integer> pids) {
        StringTokenizer children = new StringTokenizer(readFile(threadId, "task/" + threadId + "/children"));
        while (children.hasMoreTokens()) {
            pids.add(Integer.parseInt(children.nextToken()));
        }
    }

    /** Visits each id once. What is started meanwhile inherits from its creator, so the listing repeats until none is new. */
    public static void visitAll(Supplier<List<Integer>> listing, IntConsumer visitor) {
        Set<Integer> visited = new HashSet<>();
        int previousCount = -1;
        for (int count = 0; count < MAX_LISTING_COUNT && visited.size() > previousCount; count++) {
            previousCount = visited.size();
            for (int id : listing.get()) {
                if (visited.add(id)) {
                    visitor.accept(id);
                }
            }
        }
    }

    /** Returns the text of {@code /proc/PID/NAME}, which is empty if the process has exited. */
    public static String readFile(long pid, String name) {
        try (InputStream input = new FileInputStream(new File(getDirectory(pid), name))) {
            return new String(input.readNBytes(4 << 20), UTF_8);
        } catch (IOException e) {
            return "";
        }
    }

    /** Returns the size {@code fieldName} in the text of a file such as {@code status}, or 0 if there is none. */
    public static long parseBytes(String text, String fieldName) {
        int start = text.indexOf('\n' + fieldName + ':');
        return start < 0
                ? 0
                : Long.parseLong(text.substring(start + fieldName.length() + 2, text.indexOf(" kB", start))
                                .strip())
                        << 10;
    }

    /** Returns whether the text of {@code status} shows a process that a signal or a debugger has stopped. */
    public static boolean isStopped(String status) {
        return status.contains("\nState:\tT") || status.contains("\nState:\tt");
    }

    private static File getDirectory(long pid) {
        return new File("/proc", Long.toString(pid));
    }
}
