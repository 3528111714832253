package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.gateway.backend.ReplyCounts;
import com.dinvale.modelpool.gateway.frontend.FrontendState.ModelAccount;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The accounts of the models that have had recent requests. Thread-safe. */
final class ModelAccounts {
    /** Up to this many accounts, idle ones stay. */
    static final int RETAINED_COUNT = 1024;

    /** Beyond this many of models that are not critical, the least recently used is dropped, also if it has calls. */
    static final int MAX_COUNT = 16 * RETAINED_COUNT;

    /** Bounds the time that one sweep takes on the routing loop. */
    private static final int CHECKS_PER_SWEEP = 512;

    /** A call has written its reply this long after its deadline. */
    static final long IDLE_NANOS = 60_000_000_000L;

    private final Map<String, ModelAccount> accounts = new ConcurrentHashMap<>();

    /** The names that count against {@link #MAX_COUNT}, by the sweep of their last use. Its lock guards changes of {@link #accounts}. */
    private final SequencedSet<String> namesByUse = new LinkedHashSet<>();

    private final ModelAccount unknownModelAccount = new ModelAccount();
    private final ReplyCounts droppedCounts = new ReplyCounts();
    private volatile long sweepNanos;

    /** Confined to the sweeping thread. */
    private Iterator<String> unchecked = Collections.emptyIterator();

    /** Names that the policy does not have share one account. */
    ModelAccount getAccount(@Nullable ModelPolicy model) {
        if (model == null) {
            return unknownModelAccount;
        }
        long expiryNanos = sweepNanos + model.getDeadlineNanos() + IDLE_NANOS;
        ModelAccount account = accounts.get(model.getName());
        if (account != null && account.expiryNanos == expiryNanos) {
            return account;
        }
        synchronized (namesByUse) {
            ModelAccount used = accounts.computeIfAbsent(model.getName(), _ -> new ModelAccount());
            used.expiryNanos = expiryNanos;
            if (model.getPriority() == Priority.CRITICAL) {
                namesByUse.remove(model.getName());
            } else {
                namesByUse.addLast(model.getName());
            }
            if (namesByUse.size() > MAX_COUNT) {
                dropAccount(namesByUse.getFirst());
            }
            return used;
        }
    }

    private void dropAccount(String name) {
        namesByUse.remove(name);
        ModelAccount account = accounts.remove(name);
        if (account != null) {
            account.replyCounts.redirectTo(droppedCounts);
        }
    }

    /** Drops some of the accounts that are idle or have no model. */
    void sweepAccounts(PolicySnapshot policy, long nowNanos) {
        sweepNanos = nowNanos;
        if (!unchecked.hasNext()) {
            unchecked = accounts.keySet().iterator();
        }
        for (int count = 0; count < CHECKS_PER_SWEEP && unchecked.hasNext(); count++) {
            String name = unchecked.next();
            synchronized (namesByUse) {
                ModelAccount account = accounts.get(name);
                boolean expired =
                        account != null && accounts.size() > RETAINED_COUNT && account.expiryNanos - nowNanos <= 0;
                if (expired || !policy.hasModel(name)) {
                    dropAccount(name);
                }
            }
        }
    }

    /** Returns the replies of a model since its account was created. */
    ReplyCounts.Totals sumReplies(String name) {
        ModelAccount account = accounts.get(name);
        if (account == null) {
            return ReplyCounts.Totals.NONE;
        }
        synchronized (account) {
            return account.replyCounts.addTo(account.takenReplies);
        }
    }

    /** Returns the replies since the previous call, by model. Those of dropped accounts have an empty name. */
    Map<String, ReplyCounts> takeReplyCounts() {
        Map<String, ReplyCounts> taken = new HashMap<>();
        accounts.forEach((name, account) -> {
            if (account.replyCounts.countReplies() > 0) {
                synchronized (account) {
                    ReplyCounts counts = account.replyCounts.moveTo(new ReplyCounts());
                    account.takenReplies = counts.addTo(account.takenReplies);
                    taken.put(name, counts);
                }
            }
        });
        taken.put("", droppedCounts.moveTo(new ReplyCounts()));
        return taken;
    }
}
