package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.Directories;
import com.dinvale.modelpool.launcher.NamespaceNetwork;
import com.dinvale.modelpool.launcher.NodeProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Real controllers under random faults that stay within the assumptions of P4, while {@link CounterClients} check
 * linearizability, durability and revocations. After each fault, every member must be ready and the pool must serve.
 *
 * <p>By default each kind of fault occurs once. For a long run, add {@code -Dmodelpool.faultSeconds=3600
 * -Dmodelpool.faultSeed=N}. The seed fixes the faults, but not their timing.
 */
class ControllerRandomFaultsTest {
    private static final long SEED = Long.getLong("modelpool.faultSeed", 1);
    private static final Duration MIN_DURATION = Duration.ofSeconds(Long.getLong("modelpool.faultSeconds", 0));
    /** More than the entries between two snapshots. */
    private static final int WRITES_PER_SNAPSHOT = 270;

    private static final int SAVED_DISKS_PER_CONTROLLER = 6;

    private enum Fault {
        LAGGING_MINORITY,
        RESTARTED_MINORITY,
        PAUSED_LEADER,
        POWER_FAILURE,
        POWER_FAILURE_WITH_ABSENT_MINORITY,
        CHANGE_OF_MEMBERS,
        FORCED_EPOCH,
        PARTITIONED_MINORITY,
        UNUSABLE_DISKS,
        RESTORED_COPY,
        INTERRUPTED_RESTORE
    }

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private final Random random = new Random(SEED);
    private final Map<String, String> raftAddresses = new TreeMap<>();
    private final Map<String, List<Path>> savedDisks = new TreeMap<>();
    private ControllerFixture fixture;
    private CounterClients clients;
    private List<String> memberIds;
    private String backup;
    private Fault lastFault;

    @Test
    void acknowledgedChangesSurviveAndTheGroupServesAgain() throws IOException {
        runFaults(EnumSet.range(Fault.LAGGING_MINORITY, Fault.FORCED_EPOCH), false);
    }

    /** A long run mixes these faults with the others. */
    @Test
    void acknowledgedChangesSurvivePartitionsDiskFaultsAndASecondCluster() throws IOException {
        Set<Fault> faults = MIN_DURATION.isZero()
                ? EnumSet.range(Fault.CHANGE_OF_MEMBERS, Fault.INTERRUPTED_RESTORE)
                : EnumSet.allOf(Fault.class);
        boolean namespaces = NamespaceNetwork.isSupported();
        if (!namespaces) {
            faults.remove(Fault.PARTITIONED_MINORITY);
        }
        runFaults(faults, namespaces);
    }

    private void runFaults(Set<Fault> faults, boolean namespaces) throws IOException {
        try (ControllerFixture started = new ControllerFixture(
                        directory.resolve("cluster"),
                        ClusterSpec.createSmall(1, 3, 5).withNetwork(namespaces, false));
                CounterClients running = new CounterClients(started, SEED)) {
            fixture = started;
            clients = running;
            memberIds = fixture.getIds();
            memberIds.forEach(id -> raftAddresses.put(
                    id, fixture.describeMember(id).path("raft").asString()));
            long endNanos = System.nanoTime() + MIN_DURATION.toNanos();
            do {
                backup = ControllerFixture.retryRequest(
                                () -> fixture.getClient(memberIds.getFirst()).sendRequest("GET", "/v1/snapshot", null))
                        .toString();
                for (Fault fault : shuffleList(List.copyOf(faults))) {
                    // Groups of one or two have no minority, so most faults should meet a larger one.
                    if (memberIds.size() < 3 && random.nextInt(3) != 0) {
                        changeMembers(3 + 2 * random.nextInt(2));
                    }
                    printEvent(fault + " of " + memberIds);
                    injectFault(fault);
                    memberIds.forEach(this::waitUntilReady);
                    clients.waitForWrites(20);
                }
                // Snapshots of the members' own follow those that they have received.
                clients.waitForWrites(WRITES_PER_SNAPSHOT);
                clients.waitForResult();
                failPower(selectDisks(selectMinority()));
                memberIds.forEach(this::waitUntilReady);
                clients.waitForWrites(1);
                printEvent(clients.describeCounts());
            } while (System.nanoTime() < endNanos);
        }
    }

    private void injectFault(Fault fault) throws IOException {
        lastFault = fault;
        switch (fault) {
            case LAGGING_MINORITY -> restartMinority(WRITES_PER_SNAPSHOT);
            case RESTARTED_MINORITY -> restartMinority(random.nextInt(10));
            case PAUSED_LEADER -> pauseLeader();
            case POWER_FAILURE -> failPower(selectDisks(selectMinority()));
            case POWER_FAILURE_WITH_ABSENT_MINORITY -> failPowerWithAbsentMinority();
            case CHANGE_OF_MEMBERS -> changeMembers(1 + random.nextInt(raftAddresses.size()));
            case FORCED_EPOCH -> forceEpoch();
            case PARTITIONED_MINORITY -> partitionMinority();
            case UNUSABLE_DISKS -> failDisks();
            case RESTORED_COPY -> runRestoredCopy();
            case INTERRUPTED_RESTORE -> interruptRestore();
        }
    }

    /** The minority includes the leader. One gateway is partitioned too. */
    private void partitionMinority() {
        List<String> ids = Stream.concat(
                        Stream.of("gateway-" + random.nextInt(3), fixture.findLeader()),
                        shuffleList(memberIds).stream())
                .distinct()
                .limit(1 + (memberIds.size() - 1) / 2)
                .toList();
        fixture.cluster.getCluster().setPartitioned(ids, true);
        clients.waitForWrites(5);
        sleepRandomly();
        fixture.cluster.getCluster().setPartitioned(ids, false);
    }

    /** A minority fails its test of the disk through a power failure, and has lost its files of term and vote. */
    private void failDisks() throws IOException {
        List<Path> blockedPaths = new ArrayList<>();
        for (String id : selectMinority()) {
            stopController(id, false);
            for (Path file : fixture.findFiles(id, "raft-meta")) {
                Files.write(file, new byte[0]);
            }
            blockedPaths.add(fixture.getDataDirectory(id).resolve("space.probe"));
            Files.createDirectories(blockedPaths.getLast().resolve("entry"));
            startController(id, memberIds);
        }
        clients.waitForWrites(5);
        failPower(Map.of());
        clients.waitForWrites(5);
        // The power failure has saved copies of those disks, whose fault must end too.
        savedDisks.values().forEach(copies -> copies.forEach(copy -> blockedPaths.add(copy.resolve("space.probe"))));
        blockedPaths.forEach(path -> Directories.deleteDirectory(path.resolve("entry")));
    }

    /** The copy has a higher epoch, and the backup's older counter. */
    private void runRestoredCopy() {
        AdminClient client = fixture.getClient(memberIds.getFirst());
        try (RestoredCopy copy = new RestoredCopy(fixture.cluster, directory.resolve("copy"))) {
            copy.restoreBackup(ControllerFixture.retryRequest(() -> client.sendRequest("GET", "/v1/snapshot", null))
                    .toString());
            String body = JsonMapper.shared()
                    .writeValueAsString(Map.of(
                            "add", List.of(Map.of("id", RestoredCopy.CONTROLLER_ID, "raft", copy.getRaftAddress()))));
            TestCluster.waitUntil(
                    "the copy to be refused",
                    () -> client.sendRequest("POST", "/v1/members", body).body().contains("another cluster"));
            clients.waitForWrites(50);
            clients.waitForResult();
        }
    }

    /** Kills a controller at about the time at which its restore suspends the members and stores the epoch. */
    private void interruptRestore() throws IOException {
        // The members start again only if everyone in --peers answers, so this first drops the retired ones from it.
        failPower(Map.of());
        memberIds.forEach(this::waitUntilReady);
        String target = shuffleList(memberIds).getFirst();
        long delayNanos = random.nextLong(100_000_000);
        CompletableFuture<?> restore = CompletableFuture.supplyAsync(
                () -> fixture.getClient(target).sendRequest("POST", "/v1/snapshot/force", null),
                Thread::startVirtualThread);
        TestCluster.waitUntil(
                "the suspension",
                () -> restore.isDone()
                        || !fixture.describeMember(target)
                                .path("cause")
                                .asString()
                                .isEmpty());
        LockSupport.parkNanos(delayNanos);
        stopController(target, false);
        restore.exceptionally(_ -> null).join();
        sleepRandomly();
        startController(target, memberIds);
    }

    private void restartMinority(int missedWriteCount) throws IOException {
        List<String> minority = selectMinority();
        for (String id : minority) {
            stopController(id, random.nextBoolean());
        }
        clients.waitForWrites(missedWriteCount);
        replaceDisks(selectDisks(minority));
        minority.forEach(id -> startController(id, memberIds));
        interruptRecovery(minority);
    }

    /** May crash controllers while they catch up or join an epoch. They keep their disks. */
    private void interruptRecovery(List<String> ids) throws IOException {
        for (String id : ids) {
            if (random.nextBoolean()) {
                sleepRandomly();
                stopController(id, false);
                startController(id, memberIds);
            }
        }
    }

    private void pauseLeader() {
        String leader = fixture.findLeader();
        fixture.getProcesses(leader).pauseNode(leader);
        sleepRandomly();
        if (memberIds.size() >= 3) {
            clients.waitForWrites(5);
        }
        fixture.getProcesses(leader).resumeNode(leader);
    }

    /** Every member restarts, one after another, and so may every gateway. */
    private void failPower(Map<String, Path> oldDisks) throws IOException {
        List<String> gatewayIds = random.nextBoolean()
                ? fixture.cluster.getNodes(NodeRole.GATEWAY).stream()
                        .map(ClusterNode::id)
                        .toList()
                : List.of();
        memberIds.forEach(id -> fixture.getProcesses(id).killNode(id));
        fixture.killNodes(gatewayIds);
        for (String id : memberIds) {
            stopController(id, false);
        }
        replaceDisks(oldDisks);
        fixture.startNodes(gatewayIds);
        if (random.nextBoolean()) {
            // The old disks get time to elect a leader of their own.
            oldDisks.keySet().forEach(id -> startController(id, memberIds));
            oldDisks.keySet()
                    .forEach(id -> TestCluster.waitUntil(
                            id + " to answer", () -> !listMemberIds(id).isEmpty()));
            LockSupport.parkNanos(2_000_000_000L);
        }
        for (String id : shuffleList(memberIds)) {
            if (!fixture.isRunning(id)) {
                startController(id, memberIds);
                sleepRandomly();
            }
        }
        gatewayIds.forEach(fixture.cluster.getCluster()::waitUntilReady);
    }

    /**
     * Every controller and one gateway lose power. A majority of the members returns in any order, and must serve with the
     * other gateways as witnesses. The absent members return later, with any earlier disks.
     */
    private void failPowerWithAbsentMinority() throws IOException {
        List<String> absentIds = selectMinority();
        List<String> gatewayIds = shuffleList(List.of("gateway-0", "gateway-1", "gateway-2"));
        // A gateway that has just returned may not have its vote back yet.
        TestCluster.waitUntil("three voting gateways", this::areAllGatewaysVoting);
        memberIds.forEach(id -> fixture.getProcesses(id).killNode(id));
        fixture.killNodes(List.of(gatewayIds.getFirst()));
        for (String id : memberIds) {
            stopController(id, false);
        }
        List<String> presentIds =
                memberIds.stream().filter(id -> !absentIds.contains(id)).toList();
        for (String id : shuffleList(
                Stream.concat(presentIds.stream(), gatewayIds.stream().skip(1)).toList())) {
            if (presentIds.contains(id)) {
                startController(id, memberIds);
            }
            sleepRandomly();
        }
        interruptRecovery(presentIds);
        clients.waitForWrites(5);
        replaceDisks(selectDisks(absentIds));
        absentIds.forEach(id -> startController(id, memberIds));
        fixture.startNodes(List.of(gatewayIds.getFirst()));
        gatewayIds.forEach(fixture.cluster.getCluster()::waitUntilReady);
    }

    private boolean areAllGatewaysVoting() {
        JsonNode list = fixture.getClient(memberIds.getFirst()).getJson("/v1/gateways");
        return list.path("gateways").size() == 3
                && list.findValues("voting").stream().allMatch(JsonNode::asBoolean);
    }

    /** New members keep whatever disk they had. A power failure may then return a minority to the previous epoch. */
    private void changeMembers(int memberCount) throws IOException {
        List<String> nextIds = shuffleList(fixture.getIds()).subList(0, memberCount);
        List<String> addedIds =
                nextIds.stream().filter(id -> !memberIds.contains(id)).toList();
        List<String> removedIds =
                memberIds.stream().filter(id -> !nextIds.contains(id)).toList();
        Map<String, Path> previousDisks = new TreeMap<>();
        for (String id : nextIds.stream()
                .filter(memberIds::contains)
                .limit((memberCount - 1) / 2)
                .toList()) {
            previousDisks.put(id, directory.resolve(id + "-previous-epoch"));
            fixture.saveDisk(id, previousDisks.get(id));
        }
        addedIds.forEach(id -> startController(
                id, Stream.concat(memberIds.stream(), addedIds.stream()).toList()));
        String body = JsonMapper.shared()
                .writeValueAsString(Map.of(
                        "add",
                        addedIds.stream()
                                .map(id -> Map.of("id", id, "raft", raftAddresses.get(id)))
                                .toList(),
                        "remove",
                        removedIds));
        TestCluster.waitUntil("the members " + nextIds, () -> {
            if (Set.copyOf(listMemberIds(memberIds.getFirst())).equals(Set.copyOf(nextIds))) {
                return true;
            }
            return fixture.getClient(memberIds.getFirst())
                            .sendRequest("POST", "/v1/members", body)
                            .status()
                    == 200;
        });
        memberIds = nextIds;
        interruptRecovery(nextIds.subList(0, 1));
        TestCluster.waitUntil(
                "the new epoch",
                () -> nextIds.stream()
                        .allMatch(id -> Set.copyOf(listMemberIds(id)).equals(Set.copyOf(nextIds))));
        memberIds.forEach(this::waitUntilReady);
        for (String id : removedIds) {
            stopController(id, true);
        }
        if (!previousDisks.isEmpty() && random.nextBoolean()) {
            clients.waitForWrites(5);
            failPower(previousDisks);
            memberIds.forEach(this::waitUntilReady);
            clients.waitForWrites(1);
        }
    }

    /** Any members are lost permanently, and any others lose their disks. The gateways hold what was acknowledged. */
    private void forceEpoch() throws IOException {
        List<String> survivorIds = shuffleList(memberIds).subList(0, 1 + random.nextInt(memberIds.size()));
        List<String> erasedIds = survivorIds.subList(0, random.nextInt(survivorIds.size() + 1));
        printEvent("survivors " + survivorIds + ", erased " + erasedIds);
        for (String id : memberIds) {
            if (erasedIds.contains(id) || !survivorIds.contains(id)) {
                stopController(id, false);
            }
        }
        for (String id : erasedIds) {
            Directories.deleteDirectory(fixture.getDataDirectory(id));
            startController(id, memberIds);
        }
        String target = survivorIds.getLast();
        TestCluster.waitUntil(
                "links between " + survivorIds,
                () -> fixture.getClient(target)
                        .getJson("/v1/members")
                        .path("members")
                        .valueStream()
                        .noneMatch(
                                member -> survivorIds.contains(member.path("id").asString())
                                        && member.path("state").asString().equals("unreachable")));
        TestCluster.waitUntil("a forced epoch", () -> {
            AdminReply reply = fixture.getClient(target).sendRequest("POST", "/v1/snapshot/force?keep_models", backup);
            printEvent(reply.status() + " " + reply.body());
            return reply.status() == 200;
        });
        memberIds = listMemberIds(target);
        assertThat(memberIds).containsExactlyInAnyOrderElementsOf(survivorIds);
    }

    private List<String> listMemberIds(String id) {
        return fixture.getClient(id).getJson("/v1/members").findValuesAsString("id");
    }

    private void waitUntilReady(String id) {
        AtomicReference<JsonNode> member = new AtomicReference<>();
        try {
            TestCluster.waitUntil(id + " to be ready", () -> {
                clients.checkClients();
                member.set(fixture.describeMember(id));
                return member.get().path("cause").asString().isEmpty();
            });
        } catch (OperationFailedException e) {
            throw new AssertionError(
                    "after " + lastFault + ", " + member + "; "
                            + fixture.getProcesses(id).readLogTail(id),
                    e);
        }
    }

    /** Keeps a copy of the disk, which replaces a random earlier copy once there are enough. */
    private void stopController(String id, boolean gracefully) throws IOException {
        NodeProcesses processes = fixture.getProcesses(id);
        if (gracefully) {
            processes.terminateNode(id);
        } else {
            processes.killNode(id);
        }
        processes.waitForExit(id);
        List<Path> copies = savedDisks.computeIfAbsent(id, _ -> new ArrayList<>());
        int index = copies.size() < SAVED_DISKS_PER_CONTROLLER ? copies.size() : random.nextInt(copies.size());
        Path copy = directory.resolve(id + "-disk-" + index);
        ControllerFixture.replaceDirectory(Files.createDirectories(fixture.getDataDirectory(id)), copy);
        if (index == copies.size()) {
            copies.add(copy);
        }
    }

    /** Returns an empty disk, or one of its saved ones, for each of {@code ids}. */
    private Map<String, Path> selectDisks(List<String> ids) throws IOException {
        Map<String, Path> disks = new TreeMap<>();
        for (String id : ids) {
            List<Path> copies = savedDisks.getOrDefault(id, List.of());
            disks.put(
                    id,
                    copies.isEmpty() || random.nextInt(4) == 0
                            ? Files.createDirectories(directory.resolve("empty"))
                            : copies.get(random.nextInt(copies.size())));
        }
        return disks;
    }

    private void replaceDisks(Map<String, Path> disks) throws IOException {
        for (Map.Entry<String, Path> disk : disks.entrySet()) {
            printEvent(disk.getKey() + " gets the disk " + disk.getValue().getFileName());
            ControllerFixture.replaceDirectory(disk.getValue(), fixture.getDataDirectory(disk.getKey()));
        }
    }

    private void startController(String id, List<String> peerIds) {
        fixture.startWithOption(
                id,
                "--peers",
                peerIds.stream()
                        .map(peer -> peer + "=" + raftAddresses.get(peer))
                        .collect(Collectors.joining(",")));
    }

    private List<String> selectMinority() {
        return shuffleList(memberIds).subList(0, (memberIds.size() - 1) / 2);
    }

    private <T> List<T> shuffleList(List<T> elements) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }

    private void sleepRandomly() {
        LockSupport.parkNanos(random.nextBoolean() ? 0 : random.nextLong(4_000_000_000L));
    }

    private static void printEvent(String event) {
        System.out.println(Instant.now() + " " + event);
    }
}
