package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.ForwardedCall;
import com.dinvale.modelpool.api.proto.ForwardedReply;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.api.proto.UnacknowledgedChange;
import com.dinvale.modelpool.controller.raft.EpochOperations;
import com.dinvale.modelpool.controller.raft.Futures;
import com.dinvale.modelpool.core.policy.ChangeRefusedException;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Bootstrap, the members, and backups. */
public final class MemberRoutes {
    public static final int MAX_MEMBERS = 7;

    private final EpochOperations operations;

    private final Executor loop;
    private final Executor executor;

    record MemberView(
            String id,
            String zone,
            String state,
            String raft,
            String http,
            long epoch,
            long term,
            long revision,
            String cause) {}

    record EpochView(String clusterId, long epoch, long revision, List<String> members, List<String> warnings) {}

    /** Passes state that is outside the log on to new members. Thread-safe. */
    public interface Handover {
        /** Completes once a majority of {@code successor} has the state. They also get its changes, until {@link #cancelHandover}. */
        CompletableFuture<?> prepareHandover(RaftGroupSpec successor);

        void cancelHandover();
    }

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

    public void registerLeaderRoutes(AdminRoutes routes, StateWriter writer, RaftGroupSpec group, Handover handover) {
        routes.addRoute(
                "GET",
                "/v1/snapshot",
                _ -> CompletableFuture.supplyAsync(
                        new Backup(group.getEpoch(), writer.getState())::formatTree, executor));
        routes.addRoute("POST", "/v1/members", request -> changeMembers(request, writer, group, handover));
    }

    /** Returns the epoch that {@code reply} commits, if {@code call} is a change of members. */
    static OptionalLong findSuccessorEpoch(ForwardedCall call, ForwardedReply reply) {
        return reply.getStatus() == 200
                        && call.getMethod().equals("POST")
                        && new QueryStringDecoder(call.getUri()).path().equals("/v1/members")
                ? OptionalLong.of(JsonMapper.shared()
                        .readTree(reply.getBody().toByteArray())
                        .path("epoch")
                        .asLong())
                : OptionalLong.empty();
    }

    private static MemberView describeMember(ControllerMember member, @Nullable MemberStatus status) {
        if (status == null) {
            return new MemberView(member.getId(), "", "unreachable", member.getRaftAddress(), "", 0, 0, 0, "");
        }
        String state = switch (status.getPhase()) {
            case RUNNING -> status.getLeaderId().equals(status.getId()) ? "leader" : "follower";
            case DAMAGED -> "damaged";
            default -> "waiting";
        };
        return new MemberView(
                member.getId(),
                status.getZone(),
                state,
                member.getRaftAddress(),
                status.getHttpAddress(),
                status.getGroup().getEpoch(),
                status.getCurrentTerm(),
                status.getRevision(),
                status.getNotReadyCause());
    }

    private static EpochView describeEpoch(RaftGroupSpec group, ReplicatedState state) {
        return describeEpoch(GroupOrigin.newBuilder()
                .setGroup(group)
                .setState(state.toMessage())
                .build());
    }

    private static EpochView describeEpoch(GroupOrigin origin) {
        return describeEpoch(origin, List.of());
    }

    static EpochView describeEpoch(GroupOrigin origin, List<String> warnings) {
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
    private CompletableFuture<?> changeMembers(
            AdminRequest request, StateWriter writer, RaftGroupSpec group, Handover handover) {
        JsonNode body = request.parseBody();
        CredentialRoutes.checkFields(body, List.of("add", "remove"), "");
        // The commit ends this term, so the entry is never removed. It counts only in the epoch that it has begun.
        UnacknowledgedChange entry = UnacknowledgedChange.newBuilder()
                .setRequestSha256(hashChange(body))
                .setRevision(group.getEpoch() << ReplicatedState.EPOCH_SHIFT)
                .build();
        if (writer.getState().message().getUnacknowledgedChangesList().contains(entry)) {
            return CompletableFuture.completedFuture(describeEpoch(group, writer.getState()));
        }
        List<ControllerMember> members = selectMembers(body, group);
        // An epoch that the gateways have not confirmed gets no successor, which could overtake one that they have
        // promised.
        return writer.awaitAcknowledgement(writer.getState().policy().getRevision())
                .exceptionally(failure -> {
                    throw new AdminException(
                            503,
                            "the members have not changed, because the gateways must confirm that; "
                                    + Futures.unwrapFailure(failure).getMessage());
                })
                .thenApplyAsync(_ -> operations.prepareSuccessor(group, members), executor)
                .thenCompose(successor -> handover.prepareHandover(successor).thenApply(_ -> successor))
                .thenComposeAsync(
                        successor -> writer.commitChange(
                                        request.author(),
                                        state -> state.createHandover(successor)
                                                .setUnacknowledgedChange(entry)
                                                .setHistory(Commands.createHistoryEntry(
                                                        request.author(),
                                                        "set the controllers to " + listIds(members))))
                                .thenApply(state -> describeEpoch(successor, state)),
                        loop)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        handover.cancelHandover();
                    }
                });
    }

    private static ByteString hashChange(JsonNode body) {
        List<Object> fields = List.of(
                body.path("remove").valueStream().toList(),
                body.path("add").findValues("id"),
                body.path("add").findValues("raft"));
        return ByteString.copyFrom(
                Digests.createSha256().digest(JsonMapper.shared().writeValueAsBytes(fields)));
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
}
