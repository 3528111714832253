package com.dinvale.modelpool.controller.admin;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.ADMIN;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.controller.raft.EpochOperations;
import com.dinvale.modelpool.core.policy.GatewayPoll;
import com.dinvale.modelpool.core.policy.PoolChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** The forced restore, which works without a leader. It blocks. */
public final class RestoreRoute {

    private final EpochOperations operations;
    private final Supplier<CompletableFuture<GatewayPoll>> gatewayPolls;
    private final ArtifactLookup store;
    private final LeaderForwarder forwarder;

    public RestoreRoute(
            EpochOperations operations,
            Supplier<CompletableFuture<GatewayPoll>> gatewayPolls,
            ArtifactLookup store,
            LeaderForwarder forwarder) {
        this.operations = operations;
        this.gatewayPolls = gatewayPolls;
        this.store = store;
        this.forwarder = forwarder;
    }

    public void registerRoute(AdminRoutes routes) {
        routes.addRoute(
                "POST",
                "/v1/snapshot/force?epoch&keep_models&reapprove&accept_lost_revocations",
                request -> CompletableFuture.completedFuture(forceRestore(request)));
    }

    private MemberRoutes.EpochView forceRestore(AdminRequest request) {
        Backup backup = request.body().hasRemaining() ? Backup.parseTree(request.parseBody()) : null;
        long minimumEpoch = Math.max(request.getLong("epoch", 0), backup == null ? 0 : backup.epoch() + 2);
        CompletableFuture<GatewayPoll> poll = gatewayPolls.get();
        Set<String> answeringIds = operations.awaitMembers();
        ForcedRestore restore = new ForcedRestore(
                backup == null ? null : backup.state(),
                poll.join(),
                request.hasFlag("keep_models"),
                request.hasFlag("reapprove"),
                request.hasFlag("accept_lost_revocations"));
        String source = backup == null
                ? "the newest surviving state"
                : "a backup of revision " + backup.state().policy().getRevision();
        AtomicReference<ForcedRestore.Selection> selection = new AtomicReference<>();
        GroupOrigin origin = operations.forceEpoch(
                minimumEpoch,
                answeringIds,
                restore.acceptLostRevocations(),
                (surviving, majorityRunning) -> selection
                        .updateAndGet(_ -> restore.selectState(surviving, majorityRunning))
                        .state(),
                Commands.createHistoryEntry(request.author(), "force a new epoch from " + source)
                        .build());
        List<String> warnings =
                new ArrayList<>(Objects.requireNonNull(selection.get()).warnings());
        if (!forwarder.awaitFence()) {
            String message =
                    "epoch " + origin.getGroup().getEpoch() + " runs, but too few gateways have confirmed it, so"
                            + " others may still serve under an earlier policy; see 'modelpool gateways'";
            if (!restore.acceptLostRevocations()
                    || Objects.requireNonNull(selection.get()).revoking()) {
                throw new AdminException(503, message);
            }
            warnings.add(message);
        }
        warnings.addAll(
                checkArtifacts(Objects.requireNonNull(selection.get()).state().policy()));
        return MemberRoutes.describeEpoch(origin, warnings);
    }

    /** Returns warnings, because a restore must work without the store, and workers may have a deleted artifact cached. */
    private List<String> checkArtifacts(PolicySnapshot policy) {
        Set<String> missing = new TreeSet<>(PoolChange.indexArtifacts(policy).keySet());
        try {
            missing.removeAll(store.findArtifacts(List.copyOf(missing))
                    .orTimeout(ADMIN.restoreLookupTimeout().toSeconds(), TimeUnit.SECONDS)
                    .join()
                    .keySet());
        } catch (CompletionException e) {
            return List.of("the store has not answered; run 'modelpool artifacts verify' when it does");
        }
        return missing.stream()
                .map(digest -> digest + " is approved, but not in the store; push it again")
                .toList();
    }
}
