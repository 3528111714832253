package com.dinvale.modelpool.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.core.recovery.RecoveryModel.Budget;
import com.dinvale.modelpool.core.recovery.RecoveryModel.Defect;
import com.dinvale.modelpool.core.recovery.RecoveryModel.Gateway;
import com.dinvale.modelpool.core.recovery.RecoveryModel.Member;
import com.dinvale.modelpool.core.recovery.RecoveryModel.State;
import com.dinvale.modelpool.core.recovery.RecoveryModel.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Visits every state of {@link RecoveryModel} within a budget of changes, proposals and old disks. */
@Timeout(value = 1800, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RecoveryModelTest {
    private record Edge(@Nullable State previous, String event) {}

    /** {@code violation} is empty, or has the broken invariant and the shortest way to it. */
    private record Result(Set<State> states, String violation) {}

    private static Result exploreStates(RecoveryModel model) {
        return exploreStates(model, model::listSuccessors);
    }

    private static Result exploreStates(RecoveryModel model, BiConsumer<State, BiConsumer<String, State>> events) {
        State initial = model.createInitialState();
        Map<State, Edge> edges = new HashMap<>(Map.of(initial, new Edge(null, "start")));
        Queue<State> queue = new ArrayDeque<>(List.of(initial));
        for (State state = queue.poll(); state != null; state = queue.poll()) {
            String violation = model.findViolation(state);
            if (violation != null) {
                return new Result(edges.keySet(), violation + formatTrace(edges, state));
            }
            State previous = state;
            events.accept(state, (event, next) -> {
                if (edges.putIfAbsent(next, new Edge(previous, event)) == null) {
                    queue.add(next);
                }
            });
        }
        return new Result(edges.keySet(), "");
    }

    private static String formatTrace(Map<State, Edge> edges, @Nullable State state) {
        Edge edge = state == null ? null : edges.get(state);
        return state == null || edge == null
                ? ""
                : formatTrace(edges, edge.previous()) + "\n" + edge.event() + ": " + state.members() + state.gateways();
    }

    @ParameterizedTest
    @CsvSource({"3, 1, 1, 1, -1", "3, 2, 1, 1, 0", "3, 1, 2, 0, 1", "5, 1, 1, 2, 0", "5, 1, 1, 0, 2"})
    void oldDisksOfAMinorityOfTheMembersAndOfAnyGatewaysLoseNothing(
            int memberCount, int changeCount, int proposalCount, int oldMemberDiskCount, int oldGatewayDiskCount) {
        Budget budget = new Budget(changeCount, proposalCount, oldMemberDiskCount, oldGatewayDiskCount);

        Result result = exploreStates(new RecoveryModel(memberCount, Defect.NONE, budget));

        System.out.println(
                memberCount + " members, " + budget + ": " + result.states().size() + " states");
        assertThat(result.violation()).isEmpty();
        assertThat(result.states().stream().anyMatch(state -> state.origins().size() == 1 + proposalCount))
                .as("some execution completes every recovery")
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "3, GATEWAY_IGNORES_PROMISE, 1, 1, 0, a later epoch lacks",
        "5, GATEWAY_IGNORES_PROMISE, 1, 1, 0, a later epoch lacks",
        "3, GATEWAY_HIDES_REVISION, 1, 1, 0, a later epoch lacks",
        "3, GATEWAY_COUNTS_TWICE, 1, 1, 0, a later epoch lacks",
        "3, GATEWAY_TRUSTS_ITS_DISK, 1, 1, 1, a later epoch lacks",
        "3, LEADER_COUNTS_GATEWAY_WITHOUT_GRANT, 1, 1, 1, a later epoch lacks",
        "3, PROPOSER_ASKS_GATEWAYS_ONCE, 1, 1, 1, a later epoch lacks",
        "3, MEMBER_FORGETS_PROMISE, 2, 0, 1, a later epoch lacks",
        "3, MEMBER_RUNS_AFTER_PROMISE, 1, 0, 0, a later epoch lacks",
        "3, MEMBER_TRUSTS_ITS_DISK, 0, 1, 0, a running majority lacks",
        "5, MEMBER_TRUSTS_ITS_DISK, 0, 1, 0, a running majority lacks",
        // The documented limit: old disks on a majority of the members.
        "3, NONE, 0, 2, 0, a running majority lacks"
    })
    void checkFindsEachDefectAndEachUnsafeCombination(
            int memberCount,
            Defect defect,
            int proposalCount,
            int oldMemberDiskCount,
            int oldGatewayDiskCount,
            String expectedViolation) {
        Budget budget = new Budget(1, proposalCount, oldMemberDiskCount, oldGatewayDiskCount);

        assertThat(exploreStates(new RecoveryModel(memberCount, defect, budget)).violation())
                .startsWith(expectedViolation);
    }

    /** Seeded walks with budgets that are too large to exhaust. Each kind of event is equally likely. */
    @ParameterizedTest
    @CsvSource({"3, 1, 0", "3, 0, 3", "3, 1, 3", "5, 2, 0", "5, 0, 3", "5, 2, 3"})
    void longRandomExecutionsLoseNothing(int memberCount, int oldMemberDiskCount, int oldGatewayDiskCount) {
        RecoveryModel model =
                new RecoveryModel(memberCount, Defect.NONE, new Budget(4, 7, oldMemberDiskCount, oldGatewayDiskCount));
        int maxOriginCount = 0;
        for (int seed = 0; seed < 20; seed++) {
            Random random = new Random(seed);
            State state = model.createInitialState();
            for (int stepCount = 0; stepCount < 150; stepCount++) {
                Map<String, List<State>> statesByEvent = new TreeMap<>();
                BiConsumer<String, State> sink = (event, next) -> statesByEvent
                        .computeIfAbsent(event, _ -> new ArrayList<>())
                        .add(next);
                model.listSuccessors(state, sink);
                if (stepCount % 10 != 0) {
                    // Unlike the others, these events are always possible, and would use up their budgets at once.
                    statesByEvent.keySet().removeIf(event -> event.startsWith("old disk") || event.equals("commit"));
                }
                List<State> candidates = List.copyOf(statesByEvent.values()).get(random.nextInt(statesByEvent.size()));
                state = candidates.get(random.nextInt(candidates.size()));

                assertThat(model.findViolation(state))
                        .as("seed %d, step %d", seed, stepCount)
                        .isNull();
            }
            maxOriginCount = Math.max(maxOriginCount, state.origins().size());
        }
        assertThat(maxOriginCount).as("epochs of the longest history").isGreaterThan(3);
    }

    /**
     * The members lose power in any state, even during a recovery, and return with their own disks. Any majority of them suffices
     * beside a majority of the gateways that has kept running. Beside one that has restarted, all members are needed.
     */
    @ParameterizedTest
    @CsvSource({"3, 1", "5, 1"})
    void poolRecoversFromAnyPowerCut(int memberCount, int proposalCount) {
        RecoveryModel model = new RecoveryModel(memberCount, Defect.NONE, new Budget(1, proposalCount, 0, 0));
        Set<State> restarts = new HashSet<>();
        Result result = exploreStates(model, (state, sink) -> {
            model.listSuccessors(state, sink);
            model.relayVersions(state, sink);
        });
        assertThat(result.violation()).isEmpty();
        for (State state : result.states()) {
            State stopped = state.replaceMembers(-1, Member::crash).replaceGateways(-1, Gateway::clearConfirmations);
            for (List<Member> members : listMajorities(stopped.members())) {
                for (List<Gateway> gateways : listMajorities(stopped.gateways())) {
                    State restart =
                            new State(members, gateways, state.origins(), state.changes(), new Budget(0, 7, 0, 0));
                    restarts.add(restart);
                    restarts.add(restart.replaceGateways(
                            -1, gateway -> new Gateway(gateway.version(), gateway.promise(), 0, false)));
                }
            }
        }

        int waitingCount = 0;
        for (State restart : restarts) {
            boolean expectedRecovery = restart.members().size() == memberCount
                    || restart.gateways().getFirst().granted();
            waitingCount += expectedRecovery ? 0 : 1;
            assertThat(canServeAgain(model, restart, memberCount / 2 + 1))
                    .as("recovery from %s", restart)
                    .isEqualTo(expectedRecovery);
        }
        System.out.println(memberCount + " members: " + restarts.size() + " restarts, " + waitingCount + " wait");
    }

    private static <T> Set<List<T>> listMajorities(List<T> nodes) {
        List<List<T>> subsets = new ArrayList<>();
        for (int mask = 0; mask < 1 << nodes.size(); mask++) {
            subsets.add(RecoveryModel.selectElements(nodes, mask));
        }
        return subsets.stream()
                .filter(subset -> 2 * subset.size() > nodes.size())
                .collect(Collectors.toSet());
    }

    /** Every node of {@code restart} hears every other one, no message is lost, and no node crashes. */
    private static boolean canServeAgain(RecoveryModel model, State restart, int majority) {
        State state = restart;
        for (int stepCount = 0; stepCount < 20; stepCount++) {
            Version log = RecoveryModel.findNewestLog(state.members());
            if (log != null
                    && RecoveryModel.listRunning(state, log.group).size() >= majority
                    && state.changes().stream().allMatch(log::includes)
                    && state.gateways().stream()
                            .allMatch(gateway -> RecoveryModel.acceptsLeader(gateway, log)
                                    && RecoveryModel.acceptsVersion(gateway, log))) {
                return true;
            }
            Map<String, State> firstByEvent = new HashMap<>();
            for (int index = 0; index < state.members().size(); index++) {
                model.recoverMember(
                        state,
                        index,
                        (1 << state.members().size()) - 1,
                        (1 << state.gateways().size()) - 1,
                        firstByEvent::putIfAbsent);
            }
            state = Stream.of(
                            "members promise, and the origin is stored",
                            "follow",
                            "START",
                            "START_AFTER_BARRIER",
                            "gateways promise")
                    .filter(firstByEvent::containsKey)
                    .map(firstByEvent::get)
                    .findFirst()
                    .orElse(state);
        }
        return false;
    }
}
