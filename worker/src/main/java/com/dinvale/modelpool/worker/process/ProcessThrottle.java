package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.runtime.Linux;
import com.dinvale.modelpool.runtime.ModelProtocol.Suspension;
import java.util.BitSet;
import java.util.List;

/**
 * Limits a model process to as many CPUs as its requests hold slots, without its cooperation and without privileges.
 * While all of its requests are suspended, the process is stopped. While only some are, they share the CPUs of the
 * others, because a signal cannot stop a single thread. journal/preemption.md compares this with priorities.
 */
final class ProcessThrottle {
    private final Process process;
    private final CpuIsolation isolation;
    private final List<Integer> helperThreadIds;
    private BitSet helperSlots = new BitSet();
    private boolean stopped;

    /** Whether the last pass over the threads has left each on its own slots, so that a start or an end moves no other. */
    private boolean independent;

    /** {@code helperThreadIds} compute for any request, so they run on all slots that the process holds. */
    ProcessThrottle(Process process, CpuIsolation isolation, List<Integer> helperThreadIds) {
        this.helperThreadIds = helperThreadIds;
        this.process = process;
        this.isolation = isolation;
    }

    boolean isStopped() {
        return stopped;
    }

    /** Applies the start or the end of a batch on {@code thread}, unless that needs {@link #applyStates}. */
    boolean tryApplyState(RequestThread thread) {
        if (independent && isolation.bindsSlots()) {
            bindThread(thread, thread.slotIndexes);
        }
        return independent;
    }

    /** Detached threads run on {@code idleSlots}, and count as suspended if there is none. */
    void applyStates(List<RequestThread> threads, BitSet idleSlots) {
        BitSet heldSlots = new BitSet();
        boolean suspended = false;
        boolean delegated = false;
        independent = helperThreadIds.isEmpty();
        for (int index = 0; index < threads.size(); index++) {
            RequestThread thread = threads.get(index);
            boolean detached = thread.state == RequestThread.State.DETACHED;
            suspended |= (thread.state == RequestThread.State.SUSPENDED || (detached && idleSlots.isEmpty()))
                    && thread.suspension != Suspension.TIMER;
            delegated |= thread.suspension == Suspension.DELEGATED;
            independent &= !detached && !suspended;
            if (thread.state == RequestThread.State.RUNNING) {
                heldSlots.or(thread.slotIndexes);
            }
        }
        boolean stop = suspended && heldSlots.isEmpty() && !delegated;
        for (int index = 0; !stop && index < threads.size(); index++) {
            RequestThread thread = threads.get(index);
            if (thread.state == RequestThread.State.DETACHED) {
                bindThread(thread, idleSlots.isEmpty() ? heldSlots : idleSlots);
            } else {
                bindThread(thread, selectSlots(thread, suspended, heldSlots));
            }
        }
        if (!stop && !helperThreadIds.isEmpty()) {
            BitSet slots = heldSlots.isEmpty() ? idleSlots : heldSlots;
            // Without a request, the helpers sleep wherever they are.
            if (!slots.isEmpty()) {
                bindHelpers(isolation.bindsSlots() || suspended ? slots : new BitSet());
            }
        }
        // The id of a process that has been reaped may belong to another.
        if (stop != stopped && process.isAlive()) {
            stopped = stop;
            Linux.sendSignal(process.pid(), stop ? Linux.SIGSTOP : Linux.SIGCONT);
        }
    }

    /** The helpers' affinity has been changed by someone else. */
    void forgetHelperSlots() {
        helperSlots = new BitSet();
    }

    private void bindHelpers(BitSet slots) {
        if (!slots.equals(helperSlots) && process.isAlive()) {
            helperSlots = slots;
            helperThreadIds.forEach(threadId -> isolation.setAffinity(threadId, slots));
        }
    }

    private BitSet selectSlots(RequestThread thread, boolean suspended, BitSet heldSlots) {
        if (suspended && thread.state == RequestThread.State.SUSPENDED) {
            return heldSlots;
        }
        BitSet slots = new BitSet();
        if (isolation.bindsSlots() || (suspended && thread.state == RequestThread.State.RUNNING)) {
            slots.or(thread.slotIndexes);
        }
        return slots;
    }

    private void bindThread(RequestThread thread, BitSet slots) {
        if (!slots.equals(thread.boundSlots) && process.isAlive()) {
            thread.boundSlots = slots;
            isolation.setAffinity(thread.threadId, slots);
        }
    }
}
