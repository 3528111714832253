package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.controller.Commands;
import com.dinvale.modelpool.controller.StateWriter;
import com.dinvale.modelpool.controller.raft.EpochOperations;
import com.dinvale.modelpool.core.policy.ChangeRefusedException;
import com.dinvale.modelpool.core.policy.PoolChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Bootstrap, the members, and backups. */
public final class MemberRoutes {
    public static final int MAX_MEMBERS = 7;

    private static final long LOOKUP_TIMEOUT_SECONDS = 10;

    private final EpochOperations operations;
    private final Supplier<Map<String, Policy>> gatewayPolicies;
    private final ArtifactLookup store;
    private final Executor loop;
    private final Executor executor;

    record MemberView(
            String id, String state, String raft, String http, long epoch, long term, long revision, String cause) {}

    record EpochView(String clusterId, long epoch, long revision, List<String> members, List<String> warnings) {}

    /** {@code gatewayPolicies} blocks, and returns the newest policy that running gateways hold, by cluster id. */
    public MemberRoutes(
            EpochOperations operations,
            Supplier<Map<String, Policy>> gatewayPolicies,
            ArtifactLookup store,
            Executor loop,
            Executor executor) {
        this.gatewayPolicies = gatewayPolicies;
        this.store = store;
        this.operations = operations;
        this.loop = loop;
        this.executor = executor;
    }

    /** Creates the routes that work without a leader. They block. */
    public RouteTable createLocalRoutes() {
        RouteTable routes = new RouteTable();
        routes.addRoute(
                "POST",
                "/v1/bootstrap",
                request -> CompletableFuture.completedFuture(describeEpoch(
                        operations.bootstrapCluster(Commands.createHistoryEntry(request.author(), "bootstrap")
                                .build()))));
        routes.addRoute(
                "POST", "/v1/snapshot/force", request -> CompletableFuture.completedFuture(forceRestore(request)));
        routes.addRoute("GET", "/v1/members", _ -> {
            Map<String, MemberStatus> statuses = operations.pollStatuses();
            return CompletableFuture.completedFuture(Map.of(
                    "members",
                    operations.getMembers().stream()
                            .map(member -> describeMember(member, statuses.get(member.getId())))
                            .toList()));
        });
        return routes;
    }

    public void registerLeaderRoutes(AdminRoutes routes, StateWriter writer, RaftGroupSpec group) {
        routes.addRoute(
                "GET",
                "/v1/snapshot",
                _ -> CompletableFuture.supplyAsync(
                        new Backup(group.getEpoch(), writer.getState())::formatTree, executor));
        routes.addRoute("POST", "/v1/members", request -> changeMembers(request, writer, group));
    }

    private static MemberView describeMember(ControllerMember member, @Nullable MemberStatus status) {
        if (status == null) {
            return new MemberView(member.getId(), "unreachable", member.getRaftAddress(), "", 0, 0, 0, "");
        }
        String state = switch (status.getPhase()) {
            case RUNNING -> status.getLeaderId().equals(status.getId()) ? "leader" : "follower";
            case DAMAGED -> "damaged";
            default -> "waiting";
        };
        return new MemberView(
                member.getId(),
                state,
                member.getRaftAddress(),
                status.getHttpAddress(),
                status.getGroup().getEpoch(),
                status.getCurrentTerm(),
                status.getRevision(),
                status.getNotReadyCause());
    }

    private static EpochView describeEpoch(GroupOrigin origin) {
        return describeEpoch(origin, List.of());
    }

    private static EpochView describeEpoch(GroupOrigin origin, List<String> warnings) {
        Policy policy = origin.getState().getPolicy();
        return new EpochView(
                policy.getClusterId(),
                origin.getGroup().getEpoch(),
                policy.getRevision(),
                listIds(origin.getGroup().getMembersList()),
                warnings);
    }

    private static List<String> listIds(List<ControllerMember> members) {
        return members.stream().map(ControllerMember::getId).toList();
    }

    /** The old group commits its successor as its last entry, so the new one starts from its complete state. */
    private CompletableFuture<?> changeMembers(AdminRequest request, StateWriter writer, RaftGroupSpec group) {
        List<ControllerMember> members = selectMembers(request.parseBody(), group);
        return CompletableFuture.supplyAsync(() -> operations.prepareSuccessor(group, members), executor)
                .thenComposeAsync(
                        successor -> writer.commitChange(
                                        request.author(),
                                        _ -> StateCommand.newBuilder()
                                                .setSuccessor(successor)
                                                .setHistory(Commands.createHistoryEntry(
                                                        request.author(),
                                                        "set the controllers to " + listIds(members))))
                                .thenApply(state -> describeEpoch(GroupOrigin.newBuilder()
                                        .setGroup(successor)
                                        .setState(state.message())
                                        .build())),
                        loop);
    }

    private static List<ControllerMember> selectMembers(JsonNode body, RaftGroupSpec group) {
        List<ControllerMember> members = new ArrayList<>(group.getMembersList());
        for (JsonNode element : body.path("remove")) {
            String id = CredentialRoutes.parseName("remove", element);
            if (!members.removeIf(member -> member.getId().equals(id))) {
                throw new AdminException(
                        404, "there is no member '" + id + "'; the members are " + listIds(group.getMembersList()));
            }
        }
        for (JsonNode element : body.path("add")) {
            String id = CredentialRoutes.parseName("add.id", element.path("id"));
            if (listIds(members).contains(id) || listIds(group.getMembersList()).contains(id)) {
                throw new ChangeRefusedException(
                        "'" + id + "' is already a member; to move it, change --peers on every controller");
            }
            members.add(ControllerMember.newBuilder()
                    .setId(id)
                    .setRaftAddress(Address.parseAddress(element.path("raft").stringValue(""))
                            .toString())
                    .build());
        }
        if (members.equals(group.getMembersList())) {
            throw new InvalidInputException("the body must have a list 'add' of {id, raft}, or a list 'remove' of ids");
        }
        if (members.isEmpty() || members.size() > MAX_MEMBERS) {
            throw new ChangeRefusedException(
                    "there would be " + members.size() + " members; expected 1 to " + MAX_MEMBERS);
        }
        return members;
    }

    private EpochView forceRestore(AdminRequest request) {
        Backup backup = request.body().hasRemaining() ? Backup.parseTree(request.parseBody()) : null;
        long minimumEpoch = Math.max(request.getLong("epoch", 0), backup == null ? 0 : backup.epoch() + 2);
        ForcedRestore restore = new ForcedRestore(
                backup == null ? null : backup.state(),
                gatewayPolicies.get(),
                request.hasFlag("keep_models"),
                request.hasFlag("reapprove"));
        String source = backup == null
                ? "the newest surviving state"
                : "a backup of revision " + backup.state().policy().getRevision();
        GroupOrigin origin = operations.forceEpoch(
                minimumEpoch,
                restore::selectState,
                Commands.createHistoryEntry(request.author(), "force a new epoch from " + source)
                        .build());
        List<String> warnings = new ArrayList<>(checkArtifacts(origin.getState().getPolicy()));
        if (!restore.gatewayPolicies().containsKey(origin.getState().getPolicy().getClusterId())) {
            warnings.add(
                    "no running gateway has reported its policy; repeat any revocation that the restored state lacks");
        }
        return describeEpoch(origin, warnings);
    }

    /** Returns warnings, because a restore must work without the store, and workers may have a deleted artifact cached. */
    private List<String> checkArtifacts(Policy policy) {
        Set<String> missing = new TreeSet<>(PoolChange.indexArtifacts(policy).keySet());
        try {
            missing.removeAll(store.findArtifacts(List.copyOf(missing))
                    .orTimeout(LOOKUP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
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
