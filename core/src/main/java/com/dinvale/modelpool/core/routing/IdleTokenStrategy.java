package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.proto.DispatchMode;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Join-idle-queue for critical models. A slot's token stays with the gateway that used it last. One that goes unused for
 * a service time expires there, and the worker issues it to the next gateway. Without a token, an attempt queues at the
 * least loaded of a few replicas.
 */
final class IdleTokenStrategy<P> implements DispatchStrategy<P> {
    private final ModelRoute<P> route;
    private final IndexedSet<Replica<P>> replicas = new IndexedSet<>();
    private final Deque<Token<P>> tokens = new ArrayDeque<>();

    IdleTokenStrategy(ModelRoute<P> route) {
        this.route = route;
    }

    @Override
    public void addReplica(Replica<P> replica) {
        replicas.add(replica);
    }

    @Override
    public void removeReplica(Replica<P> replica) {
        replicas.remove(replica);
        tokens.removeIf(token -> token.replica == replica);
    }

    @Override
    public @Nullable Target<P> selectTarget(Call<P> call, long nowNanos) {
        removeExpiredTokens(nowNanos);
        // The newest token goes first, so that surplus tokens expire and move to gateways that need them.
        for (Token<P> token : tokens) {
            if (call.acceptsReplica(token.replica, nowNanos)) {
                return createTarget(token.replica, 0, route.context.roundTrip.getMeanNanos());
            }
        }
        return sampleReplicas(replicas, call, nowNanos, route.context.random);
    }

    @Override
    public Target<P> evaluateReplica(Replica<P> replica, long nowNanos) {
        return createTarget(
                replica,
                replica.getInFlightCount() / Math.max(1, replica.exclusiveSlots),
                route.serviceTime.getMeanNanos());
    }

    private Target<P> createTarget(Replica<P> replica, int position, long slackNanos) {
        long waitNanos = position * route.serviceTime.getMeanNanos();
        return new Target<>(replica, DispatchMode.START_ANY, position, waitNanos, waitNanos + slackNanos, 0);
    }

    @Override
    public void onAttemptSent(Attempt<P> attempt) {
        for (var iterator = tokens.iterator();
                attempt.target.maxWaitNanos() < route.serviceTime.getMeanNanos() && iterator.hasNext(); ) {
            if (iterator.next().replica == attempt.replica) {
                iterator.remove();
                return;
            }
        }
    }

    @Override
    public void onAttemptEnded(Attempt<P> attempt) {
        if (attempt.reportedBacklog >= 0 && attempt.reportedFreeInNanos == 0 && replicas.contains(attempt.replica)) {
            onIdleToken(attempt.replica, route.context.scheduler.getNanos());
        }
    }

    @Override
    public void onIdleToken(Replica<P> replica, long nowNanos) {
        removeExpiredTokens(nowNanos);
        tokens.addFirst(new Token<>(replica, nowNanos));
    }

    private void removeExpiredTokens(long nowNanos) {
        while (!tokens.isEmpty() && nowNanos - tokens.getLast().issuedNanos > route.serviceTime.getMeanNanos()) {
            tokens.removeLast();
        }
    }

    private record Token<P>(Replica<P> replica, long issuedNanos) {}
}
