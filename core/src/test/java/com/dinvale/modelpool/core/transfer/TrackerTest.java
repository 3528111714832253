package com.dinvale.modelpool.core.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.core.VirtualScheduler;
import java.time.Duration;
import java.util.*;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TrackerTest {
    private static final String DIGEST = "artifact";
    private final VirtualScheduler scheduler = new VirtualScheduler();
    private final Tracker tracker = new Tracker(scheduler, new SplittableRandom(1));
    private final Map<String, TrackerReply> replies = new TreeMap<>();
    private final Map<String, TrackerReply> probeReplies = new TreeMap<>();
    private final Set<String> silent = new HashSet<>();
    /** How often the tracker has considered a worker as a source. */
    private long inspectionCount;

    private String addWorker(String id) {
        return addWorker(id, "");
    }

    private String addWorker(String id, String zone) {
        tracker.addWorker(
                id,
                id,
                zone,
                () -> {
                    inspectionCount++;
                    return !silent.contains(id);
                },
                reply -> (reply.hasProbe() ? probeReplies : replies).put(id, reply));
        return id;
    }

    private void reportCached(String id, String digest) {
        tracker.onRequest(
                id, TrackerRequest.newBuilder().addCachedDigests(digest).build());
    }

    private void requestSources(String id, SourceRequest.Builder request) {
        tracker.onRequest(id, TrackerRequest.newBuilder().addFetches(request).build());
    }

    private static SourceRequest.Builder createRequest(TransferScheme scheme) {
        return SourceRequest.newBuilder().setDigest(DIGEST).setScheme(scheme);
    }

    private void startFetches(TransferScheme scheme, int seedCount, int fetchCount) {
        IntStream.range(0, seedCount).forEach(index -> reportCached(addWorker("seed-" + index), DIGEST));
        IntStream.range(0, fetchCount)
                .forEach(index -> requestSources(addWorker("worker-" + index), createRequest(scheme)));
    }

    private String protectWorker(String id) {
        tracker.onRequest(
                id, TrackerRequest.newBuilder().setProtectedWorker(true).build());
        return id;
    }

    private List<String> startProtectedFetches(int fetchCount, SourceRequest.Builder request) {
        List<String> ids = IntStream.range(0, fetchCount)
                .mapToObj(index -> protectWorker(addWorker("protected-" + index)))
                .toList();
        ids.forEach(id -> requestSources(id, request));
        return ids;
    }

    private List<String> listUploaders() {
        return replies.values().stream()
                .flatMap(reply -> reply.getPeersList().stream())
                .toList();
    }

    private boolean reachesOrigin(String id, Set<String> visited) {
        return !silent.contains(id)
                && visited.add(id)
                && (id.startsWith("seed")
                        || replies.get(id).getStorePermitted()
                        || replies.get(id).getPeersList().stream().anyMatch(peer -> reachesOrigin(peer, visited)));
    }

    @Test
    void chainsUseEveryUploadLinkOnceAndNoStore() {
        startFetches(TransferScheme.CHAIN, 40, 300);
        assertThat(listUploaders()).hasSize(300).doesNotHaveDuplicates();
        assertThat(replies.values()).noneMatch(TrackerReply::getStorePermitted);
    }

    @Test
    void swarmHasEightStoreReadersAndEvenUploads() {
        startFetches(TransferScheme.SWARM, 0, 300);
        assertThat(replies.values().stream().filter(TrackerReply::getStorePermitted))
                .hasSize(8)
                .allMatch(reply -> reply.getPeersCount() == 4);
        List<String> uploaders = listUploaders();
        assertThat(replies.keySet())
                .allMatch(id -> Collections.frequency(uploaders, id) <= 5 && reachesOrigin(id, new HashSet<>()));
    }

    @Test
    void readersOfTheStoreDivideTheArtifactAmongThem() {
        startFetches(TransferScheme.SWARM, 0, 20);
        assertThat(replies.values().stream().filter(TrackerReply::getStorePermitted))
                .allMatch(reply -> reply.getStripeCount() == 4)
                .extracting(TrackerReply::getStripeIndex)
                .containsExactlyInAnyOrder(0, 1, 2, 3);
    }

    @Test
    void protectedWorkersAreLeavesWithFourSourcesAndNoUploads() {
        startFetches(TransferScheme.SWARM, 40, 100);
        List<String> ids = startProtectedFetches(136, createRequest(TransferScheme.SWARM));
        IntStream.range(0, 100)
                .forEach(index -> requestSources(addWorker("late-" + index), createRequest(TransferScheme.SWARM)));

        assertThat(ids)
                .allMatch(id -> replies.get(id).getLeaf() && replies.get(id).getPeersCount() == 4);
        List<String> uploaders = listUploaders();
        assertThat(uploaders).doesNotContainAnyElementsOf(ids);
        assertThat(replies.keySet())
                .allMatch(id -> Collections.frequency(uploaders, id) <= 9 && reachesOrigin(id, new HashSet<>()));
    }

    @Test
    void protectedWorkersForwardOnceEveryOtherPeerServesFourLeaves() {
        startFetches(TransferScheme.SWARM, 5, 0);
        List<String> ids = startProtectedFetches(100, createRequest(TransferScheme.SWARM));
        assertThat(ids.stream().filter(id -> replies.get(id).getLeaf())).hasSizeBetween(4, 5);
        List<String> uploaders = listUploaders();
        assertThat(uploaders).allMatch(id -> Collections.frequency(uploaders, id) <= 9);
        assertThat(ids).allMatch(id -> reachesOrigin(id, new HashSet<>()));
    }

    @Test
    void criticalFetchesAndChainsHaveNoLeaves() {
        startFetches(TransferScheme.SWARM, 10, 0);
        startProtectedFetches(3, createRequest(TransferScheme.SWARM).setPriority(Priority.CRITICAL));
        requestSources(protectWorker(addWorker("chained")), createRequest(TransferScheme.CHAIN));
        assertThat(replies.values()).hasSize(4).noneMatch(TrackerReply::getLeaf);
    }

    @Test
    void protectedSeedsServeOnlyIfTheOthersAreBusy() {
        IntStream.range(0, 20).forEach(index -> reportCached(protectWorker(addWorker("protected-" + index)), DIGEST));
        startFetches(TransferScheme.SWARM, 20, 10);
        assertThat(listUploaders()).noneMatch(id -> id.startsWith("protected"));
    }

    @Test
    void memberThatBecomesProtectedHandsOverItsUploads() {
        startFetches(TransferScheme.SWARM, 1, 100);
        List<String> ids = IntStream.range(0, 20)
                .mapToObj(index -> protectWorker("worker-" + (5 * index + 1)))
                .toList();
        assertThat(ids).allMatch(id -> replies.get(id).getLeaf());
        assertThat(listUploaders()).doesNotContainAnyElementsOf(ids);
        assertThat(replies.keySet()).allMatch(id -> reachesOrigin(id, new HashSet<>()));
    }

    @Test
    void storeReaderThatBecomesProtectedKeepsFeedingItsSwarm() {
        startFetches(TransferScheme.SWARM, 1, 100);
        List<String> readers = replies.keySet().stream()
                .filter(id -> replies.get(id).getStorePermitted())
                .toList();
        readers.forEach(this::protectWorker);
        assertThat(readers)
                .hasSize(8)
                .allMatch(id ->
                        replies.get(id).getStorePermitted() && !replies.get(id).getLeaf());
        assertThat(replies.keySet()).allMatch(id -> reachesOrigin(id, new HashSet<>()));
    }

    @Test
    void leafReplacesFailedSourcesAndBecomesAMemberWhenItStalls() {
        startFetches(TransferScheme.SWARM, 10, 0);
        String id =
                startProtectedFetches(1, createRequest(TransferScheme.SWARM)).getFirst();
        List<String> failed = replies.get(id).getPeersList().subList(0, 2);
        silent.addAll(failed);
        failed.forEach(
                peer -> requestSources(id, createRequest(TransferScheme.SWARM).addFailedPeers(peer)));
        assertThat(replies.get(id).getLeaf()).isTrue();
        assertThat(replies.get(id).getPeersList()).hasSize(4).doesNotContainAnyElementsOf(failed);

        requestSources(id, createRequest(TransferScheme.SWARM));
        assertThat(replies.get(id).getLeaf()).isFalse();
    }

    @Property(tries = 400, seed = "1")
    void everyFetchReachesAnOriginAfterFailures(@ForAll long seed, @ForAll boolean swarm, @ForAll boolean leaves) {
        TrackerTest test = new TrackerTest();
        test.checkRepair(new Random(seed), swarm ? TransferScheme.SWARM : TransferScheme.CHAIN, leaves);
    }

    private void checkRepair(Random random, TransferScheme scheme, boolean leaves) {
        startFetches(scheme, random.nextInt(3), 40);
        for (int round = 0; round < 4; round++) {
            if (leaves) {
                random.ints(5, 0, 40).forEach(index -> protectWorker("worker-" + index));
            }
            for (int count = 0; count < 5; count++) {
                String id = random.nextInt(8) == 0 ? "seed-" + random.nextInt(2) : "worker-" + random.nextInt(40);
                silent.add(id);
                if (random.nextBoolean()) {
                    tracker.removeWorker(id);
                }
            }
            replies.keySet().removeAll(silent);
            List<String> ids = new ArrayList<>(replies.keySet());
            Collections.shuffle(ids, random);
            for (String id : ids) {
                List<String> failed = replies.get(id).getPeersList().stream()
                        .filter(silent::contains)
                        .toList();
                if (!failed.isEmpty()) {
                    requestSources(id, createRequest(scheme).addAllFailedPeers(failed));
                }
            }
            if (scheme == TransferScheme.SWARM) {
                // A member of a swarm that gets no chunks asks again.
                ids.stream()
                        .filter(id -> !reachesOrigin(id, new HashSet<>()))
                        .forEach(id -> requestSources(id, createRequest(scheme)));
            }
            assertThat(ids).allMatch(id -> reachesOrigin(id, new HashSet<>()));
            assertThat(replies.values().stream().filter(TrackerReply::getStorePermitted))
                    .hasSizeLessThanOrEqualTo(scheme == TransferScheme.SWARM ? 8 : 1);
        }
    }

    @Test
    void storeFeedsASwarmWhoseSeedsAreAllProtectedUntilItFails() {
        IntStream.range(0, 3).forEach(index -> reportCached(protectWorker(addWorker("protected-" + index)), DIGEST));
        startFetches(TransferScheme.SWARM, 0, 30);
        assertThat(replies.keySet())
                .filteredOn(id -> replies.get(id).getStorePermitted())
                .containsExactly("worker-0", "worker-10", "worker-15", "worker-20", "worker-25", "worker-5");
        assertThat(listUploaders()).noneMatch(id -> id.startsWith("protected"));

        requestSources("worker-0", createRequest(TransferScheme.SWARM).setStoreFailed(true));
        assertThat(replies.get("worker-0").getStorePermitted()).isFalse();
        assertThat(replies.get("worker-0").getPeersList()).anyMatch(id -> id.startsWith("protected"));
    }

    @Test
    void storeJoinsTheSeedsOfASwarmThatOutgrowsThemAndItsReadersServeNoLeaf() {
        startFetches(TransferScheme.SWARM, 5, 10);
        assertThat(replies.values()).noneMatch(TrackerReply::getStorePermitted);

        IntStream.range(10, 40)
                .forEach(index -> requestSources(addWorker("worker-" + index), createRequest(TransferScheme.SWARM)));
        List<String> readers = replies.keySet().stream()
                .filter(id -> replies.get(id).getStorePermitted())
                .toList();
        assertThat(readers).hasSize(6);
        assertThat(startProtectedFetches(30, createRequest(TransferScheme.SWARM)))
                .flatMap(id -> replies.get(id).getPeersList())
                .doesNotContainAnyElementsOf(readers);
    }

    @Test
    void chainPrefersAnUnprotectedSeed() {
        reportCached(protectWorker(addWorker("protected")), DIGEST);
        startFetches(TransferScheme.CHAIN, 1, 5);
        assertThat(listUploaders()).doesNotContain("protected");
    }

    @ParameterizedTest
    @EnumSource(names = {"CHAIN", "SWARM"})
    void loadThatJoinsAPrefetchDependsOnNoPrefetch(TransferScheme scheme) {
        SourceRequest.Builder load = createRequest(scheme).setPriority(Priority.BULK);
        IntStream.range(0, 20)
                .forEach(index -> requestSources(
                        addWorker("worker-" + index), load.clone().setPrefetch(true)));
        List<String> loading = List.of("worker-12", "worker-3", "worker-19");
        loading.forEach(id -> requestSources(id, load));
        assertThat(loading)
                .allSatisfy(id -> assertThat(replies.get(id).getPeersList()).isSubsetOf(loading));
        assertThat(replies.get("worker-12").getStorePermitted()).isTrue();
        assertThat(replies.keySet()).allMatch(id -> reachesOrigin(id, new HashSet<>()));
    }

    @ParameterizedTest
    @EnumSource(names = {"CHAIN", "SWARM"})
    void eachZoneReadsTheStoreOnceAndNoOtherZone(TransferScheme scheme) {
        reportCached(addWorker("a-seed", "a"), DIGEST);
        for (int index = 0; index < 8; index++) {
            String zone = index % 2 == 0 ? "b" : "c";
            requestSources(addWorker(zone + "-" + index, zone), createRequest(scheme));
        }

        assertThat(replies.keySet())
                .filteredOn(id -> replies.get(id).getStorePermitted())
                .containsExactly("b-0", "c-1");
        replies.forEach(
                (id, reply) -> assertThat(reply.getPeersList()).allMatch(peer -> peer.charAt(0) == id.charAt(0)));
    }

    @ParameterizedTest
    @EnumSource(names = {"CHAIN", "SWARM"})
    void oneWorkerImportsFromAnotherZoneWhenTheStoreFails(TransferScheme scheme) {
        reportCached(addWorker("a-seed", "a"), DIGEST);
        requestSources(addWorker("b-0", "b"), createRequest(scheme));

        requestSources("b-0", createRequest(scheme).setStoreFailed(true));
        requestSources(addWorker("b-1", "b"), createRequest(scheme));

        assertThat(replies.values()).noneMatch(TrackerReply::getStorePermitted);
        assertThat(replies.get("b-0").getPeersList()).contains("a-seed");
        assertThat(replies.get("b-1").getPeersList()).containsExactly("b-0");
    }

    @ParameterizedTest
    @EnumSource(names = {"CHAIN", "SWARM"})
    void planningAFetchInspectsFewOfThousandsOfHolders(TransferScheme scheme) {
        startFetches(scheme, 2000, 4000);
        startProtectedFetches(1000, createRequest(scheme));

        assertThat(inspectionCount / 5000).isLessThan(100);
    }

    private void sendProbe(String id, SourceProbe.Builder probe) {
        requestSources(id, SourceRequest.newBuilder().setDigest(DIGEST).setProbe(probe));
    }

    private void requestProbe(String id, Duration estimate) {
        sendProbe(id, SourceProbe.newBuilder().setEstimatedNanos(estimate.toNanos()));
    }

    @Test
    void slowSwarmTriesTheStoreWithOneWorkerAtATimeAndKeepsTheWinner() {
        startFetches(TransferScheme.SWARM, 0, 5);

        IntStream.range(1, 5).forEach(index -> requestProbe("worker-" + index, Duration.ofHours(1)));

        assertThat(probeReplies).containsOnlyKeys("worker-1");
        assertThat(probeReplies.get("worker-1").getProbe().getPeer()).isEmpty();
        sendProbe("worker-1", SourceProbe.newBuilder().setStage(SourceProbe.Stage.SUCCEEDED));
        requestSources("worker-1", createRequest(TransferScheme.SWARM));
        assertThat(replies.get("worker-1").getStorePermitted()).isTrue();
    }

    @Test
    void newChainsAvoidASeedThatHasLostAProbeUnlessTheStoreFails() {
        startFetches(TransferScheme.CHAIN, 1, 1);
        sendProbe("worker-0", SourceProbe.newBuilder().setStage(SourceProbe.Stage.SUCCEEDED));
        assertThat(replies.get("worker-0").getPeersList()).isEmpty();
        tracker.removeWorker("worker-0");

        requestSources(addWorker("late"), createRequest(TransferScheme.CHAIN));
        assertThat(replies.get("late").getStorePermitted()).isTrue();

        requestSources("late", createRequest(TransferScheme.CHAIN).setStoreFailed(true));
        assertThat(replies.get("late").getPeersList()).containsExactly("seed-0");
    }

    @Test
    void anotherZoneIsTriedOnlyByAFetchThatIsMuchSlowerThanAFinishedOne() {
        requestSources(addWorker("a-0", "a"), createRequest(TransferScheme.CHAIN));
        scheduler.advanceBy(Duration.ofSeconds(10).toNanos());
        reportCached("a-0", DIGEST);
        requestSources(addWorker("b-0", "b"), createRequest(TransferScheme.CHAIN));

        requestProbe("b-0", Duration.ofSeconds(30));
        assertThat(probeReplies).isEmpty();

        requestProbe("b-0", Duration.ofSeconds(50));
        assertThat(probeReplies.get("b-0").getProbe().getPeer()).isEqualTo("a-0");
    }

    @Test
    void newLeaderAdoptsRunningTransfersWithoutACycle() {
        requestSources(addWorker("child"), createRequest(TransferScheme.CHAIN).addCurrentPeers("root"));
        requestSources(addWorker("root"), createRequest(TransferScheme.CHAIN));
        assertThat(replies).containsOnlyKeys("root");
        assertThat(replies.get("root").getStorePermitted()).isTrue();
    }

    @Test
    void newLeaderKeepsARunningLeafFromBecomingASource() {
        startFetches(TransferScheme.SWARM, 2, 0);
        requestSources(
                protectWorker(addWorker("leaf")),
                createRequest(TransferScheme.SWARM).addCurrentPeers("seed-0"));

        requestSources(addWorker("late"), createRequest(TransferScheme.SWARM));

        assertThat(listUploaders()).doesNotContain("leaf");
    }
}
