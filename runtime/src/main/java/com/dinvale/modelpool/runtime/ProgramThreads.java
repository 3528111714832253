package com.dinvale.modelpool.runtime;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The threads of a program at their last listing, and the CPUs that they may use. A listing takes hundreds of system calls,
 * so a change of the CPUs does without one. A thread that is newer keeps the CPUs of its creator until the next. Thread-safe.
 */
final class ProgramThreads {
    private Set<Integer> threadIds = Set.of();
    private BitSet cpus = new BitSet();

    /** Lists the threads of {@code pids}, binds the new ones, and returns all. */
    List<Integer> listThreads(List<Integer> pids) {
        List<Integer> listed = new ArrayList<>();
        pids.forEach(pid -> listed.addAll(ProcessTree.listThreads(pid)));
        Set<Integer> added = new HashSet<>(listed);
        synchronized (this) {
            added.removeAll(threadIds);
            threadIds = new HashSet<>(listed);
            if (!cpus.isEmpty()) {
                Linux.setAffinity(added, cpus);
            }
        }
        return listed;
    }

    synchronized void bindThreads(BitSet next) {
        if (!next.equals(cpus)) {
            cpus = next;
            Linux.setAffinity(threadIds, next);
        }
    }
}
