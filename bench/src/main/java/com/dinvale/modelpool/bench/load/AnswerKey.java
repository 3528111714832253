package com.dinvale.modelpool.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.bench.history.HistoryEvent.DigestSeen;
import com.dinvale.modelpool.bench.history.HistoryWriter;
import com.dinvale.modelpool.bench.scenario.Workload;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/**
 * Verifies answers. It finds the artifact whose header gives the answer, and records which digest the reply named for it;
 * the checker compares that with the digests that were pushed, so a generator needs no artifacts. Thread-safe.
 */
final class AnswerKey {
    private final List<List<byte[]>> headers;
    private final List<List<DigestSeen>> seenDigests;
    private final HistoryWriter history;

    AnswerKey(Workload workload, HistoryWriter history) {
        this.history = history;
        headers = workload.getModels().stream()
                .map(model -> IntStream.range(0, workload.countGenerations(model))
                        .mapToObj(generation -> workload.createArtifact(model, generation)
                                .formatHeader()
                                .getBytes(UTF_8))
                        .toList())
                .toList();
        seenDigests = workload.getModels().stream()
                .<List<DigestSeen>>map(model -> new CopyOnWriteArrayList<>())
                .toList();
    }

    /** Returns the index of the {@link DigestSeen} for a right answer, or -1 for a wrong one. */
    int verifyAnswer(int model, ByteBuf payload, String digest, String answer) {
        MessageDigest sha256 = Digests.createSha256();
        List<byte[]> candidates = headers.get(model);
        for (int generation = candidates.size() - 1; generation >= 0; generation--) {
            sha256.update(candidates.get(generation));
            for (ByteBuffer part : payload.nioBuffers()) {
                sha256.update(part);
            }
            if (HexFormat.of().formatHex(sha256.digest()).equals(answer)) {
                int index = findIndex(model, digest, generation);
                return index >= 0 ? index : addDigest(model, digest, generation);
            }
        }
        return -1;
    }

    private int findIndex(int model, String digest, int generation) {
        for (DigestSeen seen : seenDigests.get(model)) {
            if (seen.generation() == generation && seen.digest().equals(digest)) {
                return seen.index();
            }
        }
        return -1;
    }

    private synchronized int addDigest(int model, String digest, int generation) {
        List<DigestSeen> seen = seenDigests.get(model);
        if (findIndex(model, digest, generation) < 0) {
            seen.add(new DigestSeen(model, seen.size(), digest, generation));
            history.addEvent(seen.getLast());
        }
        return findIndex(model, digest, generation);
    }
}
