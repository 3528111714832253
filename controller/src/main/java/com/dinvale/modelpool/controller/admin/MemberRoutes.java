package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.controller.Commands;
import com.dinvale.modelpool.controller.StateWriter;
import com.dinvale.modelpool.controller.raft.EpochOperations;
import com.dinvale.modelpool.core.policy.ChangeRefusedException;
import com.dinvale.modelpool.core.policy.PoolChange;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Bootstrap, the members, and backups. */
public final class MemberRoutes {
    public static final int MAX_MEMBERS = 7;

    private final EpochOperations operations;
    private final Executor loop;
    private final Executor executor;

    record MemberView(
            String id, String state, String raft, String http, long epoch, long term, long revision, String cause) {}

    record EpochView(String clusterId, long epoch, long revision, List<String> members) {}

    public MemberRoutes(EpochOperations operations, Executor loop, Executor executor) {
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
                "POST",
                "/v1/snapshot/force",
                request -> CompletableFuture.completedFuture(describeEpoch(forceRestore(request))));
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
        Policy policy = origin.getState().getPolicy();
        return new EpochView(
                policy.getClusterId(),
                origin.getGroup().getEpoch(),
                policy.getRevision(),
                listIds(origin.getGroup().getMembersList()));
    }

    private static List<String> listIds(List<ControllerMember> members) {
        return members.stream().map(ControllerMember::getId).toList();
    }

    /** The old group commits its successor as its last entry, so the new one starts from its complete state. */
    private CompletableFuture<?> changeMembers(AdminRequest request, StateWriter writer, RaftGroupSpec group) {
        List<ControllerMember> members = selectMembers(request.parseBody(), group);
        return CompletableFuture.supplyAsync(() -> operations.prepareSuccessor(group, members), executor)
                .thenComposeAsync(
                        successor -> writer.commitChange(_ -> StateCommand.newBuilder()
                                        .setSuccessor(successor)
                                        .setHistory(Commands.createHistoryEntry(
                                                request.author(), "set the controllers to " + listIds(members))))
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

    private GroupOrigin forceRestore(AdminRequest request) {
        Backup backup = request.body().hasRemaining() ? Backup.parseTree(request.parseBody()) : null;
        boolean reapprove = request.hasFlag("reapprove");
        HistoryEntry entry = Commands.createHistoryEntry(
                        request.author(),
                        "force a new epoch from "
                                + (backup == null
                                        ? "the newest surviving log"
                                        : "a backup of revision "
                                                + backup.state().policy().getRevision()))
                .build();
        return operations.forceEpoch(
                Math.max(request.getLong("epoch", 0), backup == null ? 0 : backup.epoch() + 2),
                surviving -> mergeStates(surviving, backup, reapprove),
                entry);
    }

    /** If a newer state survives, the backup supplies only the models, so that it brings back no revoked credential. */
    private static ReplicatedState mergeStates(
            @Nullable ReplicatedState surviving, @Nullable Backup backup, boolean reapprove) {
        if (backup == null) {
            if (surviving == null) {
                throw new ChangeRefusedException("no controller that answers has a readable log; give a backup file");
            }
            return surviving;
        }
        Policy restored = backup.state().policy().getPolicy();
        if (surviving == null
                || !surviving.policy().getPolicy().getClusterId().equals(restored.getClusterId())
                || surviving.policy().getRevision() < restored.getRevision()) {
            return backup.state();
        }
        new PoolChange(restored.getModelsList(), OptionalLong.empty(), true, reapprove)
                .checkPreconditions(surviving.policy(), surviving.message().getRevocationsList());
        StateCommand.Builder command = Commands.createPolicyChange(
                surviving.policy(),
                surviving.policy().getPolicy().toBuilder()
                        .clearModels()
                        .addAllModels(restored.getModelsList())
                        .build(),
                RootToken.NAME,
                "restore the models of revision " + restored.getRevision());
        return command == null ? surviving : surviving.applyCommand(command.build());
    }
}
