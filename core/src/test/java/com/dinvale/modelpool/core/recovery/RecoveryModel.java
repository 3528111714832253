package com.dinvale.modelpool.core.recovery;

import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.EpochPromise;
import com.dinvale.modelpool.api.proto.GatewaySpec;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The controllers and three gateways as a transition system. Every decision is made by {@link RecoveryRule}, {@link
 * WitnessRecovery} and {@link EpochPromises}; Raft is reduced to "a running majority commits on its newest log". Each poll
 * reaches any subset of the nodes, which covers absent nodes and partitions.
 *
 * <p>Nodes are interchangeable, so a state lists them in sorted order, and the member that decides wins every tie.
 */
final class RecoveryModel {
    static final int GATEWAY_COUNT = 3;
    /** As {@code Budget.oldGatewayDiskCount}. */
    static final int UNLIMITED = -1;

    private static final String CLUSTER_ID = "cluster";
    private static final long NEVER_JOINED_TOKEN = 1;
    private static final long STALE_TOKEN = 2;

    /** A fault in the code around the rules, which the check must find. */
    enum Defect {
        NONE,
        GATEWAY_IGNORES_PROMISE,
        GATEWAY_HIDES_REVISION,
        GATEWAY_COUNTS_TWICE,
        /** The rule of release 0.5.0. */
        GATEWAY_TRUSTS_ITS_DISK,
        LEADER_COUNTS_GATEWAY_WITHOUT_GRANT,
        PROPOSER_ASKS_GATEWAYS_ONCE,
        MEMBER_FORGETS_PROMISE,
        MEMBER_RUNS_AFTER_PROMISE,
        MEMBER_TRUSTS_ITS_DISK
    }

    /** How often each kind of event may still happen. Crashes, starts and messages are unlimited. */
    record Budget(int changeCount, int proposalCount, int oldMemberDiskCount, int oldGatewayDiskCount) {}

    /** An origin or a committed change. Each exists once, so that identity is equality. */
    static final class Version {
        final int index;
        final RaftGroupSpec group;
        final ControllerState state;
        final @Nullable Version parent;
        final boolean isChange;

        Version(int index, RaftGroupSpec group, ControllerState state, @Nullable Version parent, boolean isChange) {
            this.index = index;
            this.group = group;
            this.state = state;
            this.parent = parent;
            this.isChange = isChange;
        }

        boolean includes(Version other) {
            return index == other.index || (parent != null && parent.includes(other));
        }

        long getRevision() {
            return state.getPolicy().getRevision();
        }

        @Override
        public String toString() {
            return group.getGroupId() + "/" + (getRevision() & 0xffff) + (parent == null ? "" : "<" + parent);
        }
    }

    /** {@code ordinal} tells two proposals of one epoch apart. */
    record Promise(int epoch, int ordinal) {
        static final Promise NONE = new Promise(0, 0);

        EpochPromise createMessage() {
            return epoch == 0
                    ? EpochPromise.getDefaultInstance()
                    : EpochPromise.newBuilder()
                            .setClusterId(CLUSTER_ID)
                            .setEpoch(epoch)
                            .setGroupId(String.valueOf(ordinal))
                            .build();
        }

        int getSortKey() {
            return 8 * epoch + ordinal;
        }
    }

    /**
     * {@code confirmedMask} has a bit for each change, in the order of {@code State.changes}, that a leader has counted. {@code
     * granted}: a leader has granted the process a lease. A restart with its own disk only clears that, so safety needs no such event.
     */
    record Gateway(Version version, Promise promise, int confirmedMask, boolean granted) {
        Gateway storePromise(Promise request) {
            return EpochPromises.acceptsRequest(promise.createMessage(), request.createMessage())
                    ? new Gateway(version, request, confirmedMask, granted)
                    : this;
        }

        Gateway clearConfirmations() {
            return new Gateway(version, promise, 0, granted);
        }
    }

    /** {@code witnesses} are the gateways as they have answered the request for {@code promise}. */
    record Proposal(Promise promise, List<Gateway> witnesses) {}

    /** {@code log} is null for an empty disk. {@code neverJoined}: the token is still that of the reply to {@code promise}. */
    record Member(
            @Nullable Version log,
            Promise promise,
            boolean running,
            boolean neverJoined,
            @Nullable Proposal proposal) {
        Member crash() {
            return new Member(log, promise, false, false, null);
        }

        Member expireToken() {
            return new Member(log, promise, running, false, proposal);
        }

        Member start(Version version) {
            return new Member(version, promise, true, false, proposal);
        }

        boolean runsGroup(RaftGroupSpec group) {
            return running && log != null && log.group.getGroupId().equals(group.getGroupId());
        }
    }

    /** {@code origins} have been stored by some member, and {@code changes} have been committed. */
    record State(
            List<Member> members, List<Gateway> gateways, List<Version> origins, List<Version> changes, Budget budget) {
        State {
            members = members.stream().sorted(MEMBER_ORDER).toList();
            gateways = gateways.stream().sorted(GATEWAY_ORDER).toList();
        }

        State replaceMembers(int mask, UnaryOperator<Member> change) {
            return new State(replaceElements(members, mask, change), gateways, origins, changes, budget);
        }

        State replaceGateways(int mask, UnaryOperator<Gateway> change) {
            return new State(members, replaceElements(gateways, mask, change), origins, changes, budget);
        }

        State spendBudget(int changeCount, int proposalCount, int memberDiskCount, int gatewayDiskCount) {
            return new State(
                    members,
                    gateways,
                    origins,
                    changes,
                    new Budget(
                            budget.changeCount() - changeCount,
                            budget.proposalCount() - proposalCount,
                            budget.oldMemberDiskCount() - memberDiskCount,
                            Math.max(UNLIMITED, budget.oldGatewayDiskCount() - gatewayDiskCount)));
        }
    }

    private static final Comparator<Member> MEMBER_ORDER = Comparator.comparingInt(
                    (Member member) -> member.log() == null ? -1 : member.log().index)
            .thenComparingInt(member -> member.promise().getSortKey())
            .thenComparing(Member::running)
            .thenComparing(Member::neverJoined)
            .thenComparingInt(member ->
                    member.proposal() == null ? 0 : member.proposal().promise().getSortKey());
    private static final Comparator<Gateway> GATEWAY_ORDER = Comparator.comparingInt(
                    (Gateway gateway) -> gateway.version().index)
            .thenComparingInt(gateway -> gateway.promise().getSortKey())
            .thenComparingInt(Gateway::confirmedMask)
            .thenComparing(Gateway::granted);

    private final int memberCount;
    private final int majority;
    private final Defect defect;
    private final Budget budget;
    /** Without an old disk of a member, even a change that was only committed must survive. */
    private final boolean countsConfirmations;

    private final Version first;
    private final Map<List<Object>, Version> versions = new HashMap<>();
    private final Map<List<Object>, RecoveryRule.Action> startDecisions = new HashMap<>();
    private final Map<List<Object>, Promise> proposalDecisions = new HashMap<>();
    private final Map<List<Object>, List<Version>> originDecisions = new HashMap<>();

    RecoveryModel(int memberCount, Defect defect, Budget budget) {
        this.budget = budget;
        countsConfirmations = budget.oldMemberDiskCount() > 0;
        this.memberCount = memberCount;
        this.defect = defect;
        majority = memberCount / 2 + 1;
        RaftGroupSpec.Builder group = RaftGroupSpec.newBuilder().setGroupId("0");
        IntStream.range(0, memberCount)
                .forEach(index -> group.addMembersBuilder().setId("c" + index));
        Policy.Builder policy = Policy.newBuilder().setClusterId(CLUSTER_ID).setRevision(1);
        IntStream.range(0, GATEWAY_COUNT)
                .forEach(index -> policy.addGatewaysBuilder().setId("g" + index).setStorageId(1));
        first = new Version(
                0,
                group.build(),
                ControllerState.newBuilder()
                        .setFormatVersion(ReplicatedState.FORMAT_VERSION)
                        .setPolicy(PolicyLineage.extendLineage(policy, 1, false))
                        .build(),
                null,
                true);
    }

    State createInitialState() {
        return new State(
                IntStream.range(0, memberCount)
                        .mapToObj(_ -> new Member(first, Promise.NONE, true, false, null))
                        .toList(),
                IntStream.range(0, GATEWAY_COUNT)
                        .mapToObj(_ -> new Gateway(first, Promise.NONE, 0, true))
                        .toList(),
                List.of(first),
                List.of(),
                budget);
    }

    /** Passes every state that can follow {@code state} to {@code sink}, with the name of the event. */
    void listSuccessors(State state, BiConsumer<String, State> sink) {
        for (int index = 0; index < memberCount; index++) {
            if (index == 0 || !state.members().get(index).equals(state.members().get(index - 1))) {
                sink.accept("crash", state.replaceMembers(1 << index, Member::crash));
                rollBackMember(state, index, sink);
                for (int mask = 0; mask < 1 << memberCount; mask++) {
                    if (hasBit(mask, index)) {
                        recoverMember(state, index, mask, (1 << GATEWAY_COUNT) - 1, sink);
                    }
                }
            }
        }
        for (int index = 0; index < GATEWAY_COUNT; index++) {
            updateGateway(state, index, sink);
        }
        for (int mask = 0; mask < 1 << memberCount && state.budget().changeCount() > 0; mask++) {
            commitChange(state, mask, sink);
        }
    }

    /** The steps of the member {@code index} that reaches the members of {@code mask} and any gateways of {@code gatewayMask}. */
    void recoverMember(State state, int index, int mask, int gatewayMask, BiConsumer<String, State> sink) {
        List<Member> view = new ArrayList<>(List.of(state.members().get(index)));
        view.addAll(selectElements(state.members(), mask & ~(1 << index)));
        startMember(state, index, view, sink);
        askGateways(state, index, view, gatewayMask, sink);
        askMembers(state, index, mask, gatewayMask, sink);
    }

    private void rollBackMember(State state, int index, BiConsumer<String, State> sink) {
        if (state.budget().oldMemberDiskCount() == 0) {
            return;
        }
        Member member = state.members().get(index);
        List<@Nullable Version> logs = new ArrayList<>();
        logs.add(null);
        listVersions(state).stream()
                .filter(version -> member.log() != null
                        && version.getRevision() <= member.log().getRevision())
                .forEach(logs::add);
        for (Version log : logs) {
            for (Promise promise : List.of(Promise.NONE, log == null ? Promise.NONE : member.promise())) {
                State next = state.replaceMembers(1 << index, _ -> new Member(log, promise, false, false, null))
                        .spendBudget(0, 0, 1, 0);
                sink.accept("old disk of a member", budget.oldGatewayDiskCount() == 0 ? next : removeLostOrigins(next));
            }
        }
    }

    /**
     * An origin whose only copy is lost has never run, and its epoch is void once gateways have lost their promises too. The
     * model assumes that such a disk does not return (journal/witness-recovery.md).
     */
    private static State removeLostOrigins(State state) {
        List<Version> origins = state.origins().stream()
                .filter(origin -> origin.isChange
                        || state.changes().stream().anyMatch(change -> change.includes(origin))
                        || state.members().stream()
                                .anyMatch(member ->
                                        member.log() != null && member.log().includes(origin)))
                .toList();
        return new State(state.members(), state.gateways(), origins, state.changes(), state.budget());
    }

    private void updateGateway(State state, int index, BiConsumer<String, State> sink) {
        Gateway gateway = state.gateways().get(index);
        for (Version version : listVersions(state)) {
            if (state.budget().oldGatewayDiskCount() != 0 && gateway.version().includes(version)) {
                for (Promise promise : List.of(Promise.NONE, gateway.promise())) {
                    sink.accept(
                            "old disk of a gateway",
                            state.replaceGateways(
                                            1 << index,
                                            _ -> new Gateway(version, promise, gateway.confirmedMask(), false))
                                    .spendBudget(0, 0, 0, 1));
                }
            }
            List<Member> running = listRunning(state, version.group);
            if (!gateway.granted()
                    && running.size() >= majority
                    && version.equals(findNewestLog(running))
                    && acceptsVersion(gateway, version)
                    && acceptsLeader(gateway, version)) {
                sink.accept(
                        "a leader grants a lease",
                        state.replaceGateways(
                                1 << index,
                                _ -> new Gateway(version, gateway.promise(), gateway.confirmedMask(), true)));
            }
            // A leader that has been deposed may still send what it has committed.
            if (countsConfirmations
                    && (gateway.granted() || defect == Defect.LEADER_COUNTS_GATEWAY_WITHOUT_GRANT)
                    && state.changes().contains(version)
                    && acceptsVersion(gateway, version)
                    && (defect == Defect.GATEWAY_IGNORES_PROMISE || acceptsLeader(gateway, version))) {
                int confirmedMask =
                        gateway.confirmedMask() | 1 << state.changes().indexOf(version);
                sink.accept(
                        "a gateway confirms",
                        state.replaceGateways(
                                1 << index,
                                _ -> new Gateway(version, gateway.promise(), confirmedMask, gateway.granted())));
            }
        }
    }

    /** A version that a gateway stores without confirming it can only prevent a recovery, so safety needs no such event. */
    void relayVersions(State state, BiConsumer<String, State> sink) {
        for (int index = 0; index < GATEWAY_COUNT; index++) {
            Gateway gateway = state.gateways().get(index);
            for (Version version : listVersions(state)) {
                if ((version.isChange || listRunning(state, version.group).size() >= majority)
                        && acceptsVersion(gateway, version)) {
                    sink.accept(
                            "a gateway applies",
                            state.replaceGateways(
                                    1 << index, _ -> new Gateway(version, gateway.promise(), 0, gateway.granted())));
                }
            }
        }
    }

    static boolean acceptsVersion(Gateway gateway, Version version) {
        return PolicyLineage.includesVersion(
                version.state.getPolicy(),
                PolicyLineage.getVersion(gateway.version().state.getPolicy()));
    }

    static boolean acceptsLeader(Gateway gateway, Version version) {
        return EpochPromises.acceptsLeader(
                gateway.promise().createMessage(), CLUSTER_ID, version.group.getEpoch() << ReplicatedState.EPOCH_SHIFT);
    }

    private void commitChange(State state, int mask, BiConsumer<String, State> sink) {
        List<Member> voters = selectElements(state.members(), mask);
        Version base = findNewestLog(voters);
        if (voters.size() < majority
                || base == null
                || !voters.stream().allMatch(member -> member.runsGroup(base.group))) {
            return;
        }
        Version change = versions.computeIfAbsent(List.of(base), _ -> {
            ControllerState.Builder next = base.state.toBuilder();
            PolicyLineage.extendLineage(
                    next.getPolicyBuilder().setRevision(base.getRevision() + 1), 100 + versions.size(), false);
            return new Version(versions.size() + 1, base.group, next.build(), base, true);
        });
        State next = state.replaceMembers(mask, member -> member.start(change)).spendBudget(1, 0, 0, 0);
        sink.accept(
                "commit",
                new State(
                        next.members(),
                        next.gateways(),
                        next.origins(),
                        append(next.changes(), change),
                        next.budget()));
    }

    /** Follows the newest group in {@code view}, as {@code EpochTracker} does, and applies {@link RecoveryRule}. */
    private void startMember(State state, int index, List<Member> view, BiConsumer<String, State> sink) {
        Member self = view.getFirst();
        Version newest = findNewestLog(view);
        if (newest == null) {
            return;
        }
        Version origin = findOrigin(newest);
        boolean current = self.log() != null && findOrigin(self.log()).equals(origin);
        boolean hasRun = view.stream()
                .anyMatch(member -> member.log() != null
                        && findOrigin(member.log()).equals(origin)
                        && (member.running() || member.log().isChange));
        if (!current && (self.running() || !hasRun)) {
            sink.accept(
                    "follow",
                    state.replaceMembers(
                            1 << index,
                            _ -> new Member(
                                    hasRun ? self.log() : origin, self.promise(), false, self.neverJoined(), null)));
        } else if (!self.running()) {
            RecoveryRule.Action action = defect == Defect.MEMBER_TRUSTS_ITS_DISK && current
                    ? RecoveryRule.Action.START
                    : startDecisions.computeIfAbsent(
                            List.of(view),
                            _ -> RecoveryRule.decideStart(
                                            "c0", origin.group, Set.of(), describeMembers(view, origin.group, false))
                                    .action());
            Version log = action == RecoveryRule.Action.START_AFTER_BARRIER
                    ? findNewestLog(listRunning(state, origin.group))
                    : current ? self.log() : origin;
            if (action != RecoveryRule.Action.WAIT && log != null) {
                sink.accept(action.name(), state.replaceMembers(1 << index, member -> member.start(log)));
            }
        }
    }

    /** Any of the gateways that the proposer hears get its request; if too few do, the proposal is abandoned. */
    private void askGateways(
            State state, int index, List<Member> view, int gatewayMask, BiConsumer<String, State> sink) {
        Version log = view.getFirst().log();
        if (state.budget().proposalCount() == 0 || log == null || view.size() < majority) {
            return;
        }
        int ordinal = state.budget().proposalCount();
        List<Member> running = listRunning(state, log.group);
        boolean leads = view.getFirst().running() && running.size() >= majority && log.equals(findNewestLog(running));
        for (int heardMask = gatewayMask; heardMask > 0; heardMask = (heardMask - 1) & gatewayMask) {
            List<Gateway> heard = selectElements(state.gateways(), heardMask);
            Promise promise = proposalDecisions.computeIfAbsent(
                    List.of(view, heard, ordinal, leads), _ -> decideProposal(view, log, heard, ordinal, leads));
            for (int mask = heardMask; mask > 0 && promise.epoch() > 0; mask = (mask - 1) & heardMask) {
                UnaryOperator<Gateway> request = gateway -> gateway.storePromise(promise);
                Proposal proposal = new Proposal(
                        promise,
                        selectElements(state.gateways(), mask).stream()
                                .map(request)
                                .map(Gateway::clearConfirmations)
                                .toList());
                boolean promised = advanceRecovery(
                                        WitnessRecovery.Phase.ASKING_GATEWAYS,
                                        proposal,
                                        describeMembers(view, log.group, leads),
                                        log)
                                .next()
                                .phase()
                        == WitnessRecovery.Phase.ASKING_MEMBERS;
                sink.accept(
                        "gateways promise",
                        state.replaceMembers(
                                        1 << index,
                                        self -> new Member(
                                                log,
                                                self.promise(),
                                                self.running(),
                                                self.neverJoined(),
                                                promised ? createPromisedProposal(promise) : null))
                                .replaceGateways(mask, request)
                                .spendBudget(0, 1, 0, 0));
            }
        }
    }

    /** What the witnesses showed has been checked, and could only add an objection later, so equal states forget it. */
    private Proposal createPromisedProposal(Promise promise) {
        return new Proposal(promise, Collections.nCopies(GATEWAY_COUNT, new Gateway(first, promise, 0, true)));
    }

    private Promise decideProposal(List<Member> view, Version log, List<Gateway> heard, int ordinal, boolean leads) {
        WitnessRecovery next = advanceRecovery(
                        WitnessRecovery.Phase.DELAYING,
                        new Proposal(new Promise(0, ordinal), heard),
                        describeMembers(view, log.group, leads),
                        log)
                .next();
        return new Promise((int) next.proposal().getEpoch(), ordinal);
    }

    /** The members of {@code mask} get the request, and then any gateways. The proposer may crash before it stores the origin. */
    private void askMembers(State state, int index, int mask, int gatewayMask, BiConsumer<String, State> sink) {
        Member self = state.members().get(index);
        Proposal proposal = self.proposal();
        if (proposal == null || self.log() == null) {
            return;
        }
        Promise promise = proposal.promise();
        for (Member member : selectElements(state.members(), mask)) {
            if (!EpochPromises.acceptsRequest(member.promise().createMessage(), promise.createMessage())
                    || (member.log() != null && member.log().group.getEpoch() >= promise.epoch())) {
                return;
            }
        }
        List<Member> members = replaceElements(
                state.members(),
                mask,
                member -> new Member(
                        member.log(),
                        defect == Defect.MEMBER_FORGETS_PROMISE ? Promise.NONE : promise,
                        defect == Defect.MEMBER_RUNS_AFTER_PROMISE && member.running(),
                        member.log() != null,
                        member.equals(self) ? null : member.proposal()));
        sink.accept(
                "members promise",
                new State(
                        replaceElements(members, mask, Member::expireToken),
                        state.gateways(),
                        state.origins(),
                        state.changes(),
                        state.budget()));
        Version log = self.log();
        List<Member> replies = new ArrayList<>(List.of(members.get(index)));
        replies.addAll(selectElements(members, mask & ~(1 << index)));
        List<Boolean> stopped = new ArrayList<>(List.of(self.running()));
        selectElements(state.members(), mask & ~(1 << index)).forEach(member -> stopped.add(member.running()));
        boolean asksAgain = defect != Defect.PROPOSER_ASKS_GATEWAYS_ONCE;
        for (int heardMask = gatewayMask; heardMask > 0; heardMask = (heardMask - 1) & gatewayMask) {
            List<Gateway> gateways = replaceElements(
                    state.gateways(), asksAgain ? heardMask : 0, gateway -> gateway.storePromise(promise));
            Proposal answers = asksAgain
                    ? new Proposal(
                            promise,
                            selectElements(gateways, heardMask).stream()
                                    .map(Gateway::clearConfirmations)
                                    .toList())
                    : proposal;
            for (Version origin : originDecisions.computeIfAbsent(
                    List.of(replies, stopped, answers), _ -> decideOrigin(replies, stopped, log, answers))) {
                sink.accept(
                        "members promise, and the origin is stored",
                        new State(
                                replaceElements(
                                        members,
                                        1 << index,
                                        member -> new Member(origin, member.promise(), false, true, null)),
                                gateways,
                                append(state.origins(), origin),
                                state.changes(),
                                state.budget()));
            }
        }
    }

    /** {@code stopped} says for each of {@code replies} whether the member was running until its promise. */
    private List<Version> decideOrigin(List<Member> replies, List<Boolean> stopped, Version log, Proposal proposal) {
        Map<String, MemberStatus> statuses = describeMembers(replies, log.group, false);
        statuses.replaceAll((id, status) -> status.toBuilder()
                .setStartToken(NEVER_JOINED_TOKEN)
                .setStoppedByPromise(stopped.get(Integer.parseInt(id.substring(1))))
                .build());
        GroupOrigin origin = advanceRecovery(WitnessRecovery.Phase.ASKING_MEMBERS, proposal, statuses, log)
                .origin();
        return origin == null
                ? List.of()
                : List.of(versions.computeIfAbsent(
                        List.of(log, proposal.promise()),
                        _ -> new Version(versions.size() + 1, origin.getGroup(), origin.getState(), log, false)));
    }

    private WitnessRecovery.Step advanceRecovery(
            WitnessRecovery.Phase phase, Proposal proposal, Map<String, MemberStatus> statuses, Version log) {
        List<Gateway> gateways =
                defect == Defect.GATEWAY_COUNTS_TWICE && proposal.witnesses().size() == 1
                        ? append(proposal.witnesses(), proposal.witnesses().getFirst())
                        : proposal.witnesses();
        List<NodeHello> hellos = IntStream.range(0, gateways.size())
                .mapToObj(index -> NodeHello.newBuilder()
                        .setNodeId("g" + index)
                        .setGateway(GatewaySpec.newBuilder().setStorageId(1))
                        .setResumed(true)
                        .setConfirmedByLeader(gateways.get(index).granted() || defect == Defect.GATEWAY_TRUSTS_ITS_DISK)
                        .setPromise(gateways.get(index).promise().createMessage())
                        .setPolicyVersion(PolicyLineage.getVersion((defect == Defect.GATEWAY_HIDES_REVISION
                                        ? first
                                        : gateways.get(index).version())
                                .state.getPolicy()))
                        .build())
                .toList();
        int ordinal = proposal.promise().ordinal();
        return new WitnessRecovery(phase, proposal.promise().createMessage(), 0)
                .advanceRecovery(new WitnessRecovery.Observation(
                        "c0",
                        statuses,
                        () -> log.state,
                        hellos,
                        () -> String.valueOf(ordinal),
                        WitnessRecovery.DELAY_NANOS,
                        ordinal));
    }

    /** The first of {@code view} is "c0". A token counts as never joined only for the group to which it was promised. */
    private Map<String, MemberStatus> describeMembers(List<Member> view, RaftGroupSpec group, boolean firstLeads) {
        Map<String, MemberStatus> statuses = new HashMap<>();
        for (Member member : view) {
            boolean neverJoined = member.neverJoined()
                    && (defect == Defect.MEMBER_FORGETS_PROMISE
                            || group.getGroupId()
                                    .equals(String.valueOf(member.promise().ordinal())));
            MemberStatus.Builder status = MemberStatus.newBuilder()
                    .setId("c" + statuses.size())
                    .setPhase(member.running() ? MemberStatus.Phase.RUNNING : MemberStatus.Phase.WAITING)
                    .setLeaderId(firstLeads && member.running() ? "c0" : "")
                    .setPromise(member.promise().createMessage())
                    .setStartToken(neverJoined ? NEVER_JOINED_TOKEN : STALE_TOKEN);
            if (member.log() != null) {
                status.setGroup(member.log().group)
                        .setLastTerm(member.log().isChange ? 1 : 0)
                        .setLastIndex(member.log().getRevision() & 0xffff);
            }
            statuses.put(status.getId(), status.build());
        }
        return statuses;
    }

    /** Returns the broken invariant, or null. */
    @Nullable
    String findViolation(State state) {
        if (state.origins().stream()
                        .map(origin -> origin.group.getEpoch())
                        .distinct()
                        .count()
                < state.origins().size()) {
            return "two groups have one epoch";
        }
        for (int index = 0; index < state.changes().size(); index++) {
            Version change = state.changes().get(index);
            int bit = index;
            long confirmedCount = state.gateways().stream()
                    .filter(gateway -> hasBit(gateway.confirmedMask(), bit))
                    .count();
            if ((!countsConfirmations || 2 * confirmedCount >= GATEWAY_COUNT)
                    && state.origins().stream()
                            .anyMatch(origin ->
                                    origin.group.getEpoch() > change.group.getEpoch() && !origin.includes(change))) {
                return "a later epoch lacks " + change;
            }
            if (listRunning(state, change.group).stream()
                            .filter(member ->
                                    member.log() != null && !member.log().includes(change))
                            .count()
                    >= majority) {
                return "a running majority lacks " + change;
            }
        }
        return null;
    }

    static List<Member> listRunning(State state, RaftGroupSpec group) {
        return state.members().stream()
                .filter(member -> member.runsGroup(group))
                .toList();
    }

    static @Nullable Version findNewestLog(List<Member> members) {
        Version newest = null;
        for (Member member : members) {
            if (member.log() != null && (newest == null || member.log().getRevision() > newest.getRevision())) {
                newest = member.log();
            }
        }
        return newest;
    }

    private static Version findOrigin(Version version) {
        return version.isChange && version.parent != null ? findOrigin(version.parent) : version;
    }

    private static List<Version> listVersions(State state) {
        List<Version> all = new ArrayList<>(state.origins());
        all.addAll(state.changes());
        return all;
    }

    static boolean hasBit(int mask, int index) {
        return (mask >> index & 1) == 1;
    }

    static <T> List<T> selectElements(List<T> elements, int mask) {
        List<T> selected = new ArrayList<>();
        for (int index = 0; index < elements.size(); index++) {
            if (hasBit(mask, index)) {
                selected.add(elements.get(index));
            }
        }
        return selected;
    }

    private static <T> List<T> replaceElements(List<T> elements, int mask, UnaryOperator<T> change) {
        List<T> replaced = new ArrayList<>(elements);
        for (int index = 0; index < elements.size(); index++) {
            if (hasBit(mask, index)) {
                replaced.set(index, change.apply(elements.get(index)));
            }
        }
        return replaced;
    }

    private static <T> List<T> append(List<T> elements, T element) {
        List<T> extended = new ArrayList<>(elements);
        extended.add(element);
        return extended;
    }
}
