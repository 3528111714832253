package com.dinvale.modelpool.bench.check;

import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.HistoryEvent.ArtifactPushed;
import com.dinvale.modelpool.bench.history.HistoryEvent.DigestSeen;
import com.dinvale.modelpool.bench.history.HistoryEvent.ReplicaStatus;
import com.dinvale.modelpool.bench.history.HistoryEvent.WorkerStatus;
import com.dinvale.modelpool.bench.history.ReplyCode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;

/** P5. Every result comes from the artifact that it names, and that digest was approved during the attempt. */
final class ApprovalCheck extends PromiseCheck {
    private final PolicyTimeline policies;
    private final Map<DigestKey, String> genuineDigests = new HashMap<>();
    private long resultCount;

    private record DigestKey(int source, int model, int index) {}

    ApprovalCheck(History history, FaultTimeline faults, PolicyTimeline policies) {
        super(history, faults);
        this.policies = policies;
        Map<String, ArtifactPushed> artifacts = new HashMap<>();
        history.selectEvents(ArtifactPushed.class).forEach(artifact -> artifacts.put(artifact.digest(), artifact));
        for (int source : history.getSources()) {
            for (DigestSeen seen : history.selectEvents(source, DigestSeen.class)) {
                ArtifactPushed artifact = artifacts.get(seen.digest());
                if (artifact != null
                        && artifact.model() == seen.model()
                        && artifact.generation() == seen.generation()) {
                    genuineDigests.put(new DigestKey(source, seen.model(), seen.index()), seen.digest());
                }
            }
        }
    }

    @Override
    void observeStatus(StatusView status) {
        for (WorkerStatus worker : status.sample().changedWorkers()) {
            for (ReplicaStatus replica : worker.replicas()) {
                int model = workload.findModelIndex(replica.model());
                if (replica.hasReadyState()
                        && (model < 0
                                || !policies.isPossiblyApproved(
                                        model,
                                        replica.digest(),
                                        Long.MIN_VALUE,
                                        status.sample().receivedMicros()))) {
                    addViolation(() -> worker.id() + " has a ready replica of " + replica.model() + " with "
                            + replica.digest() + ", which was never approved");
                }
            }
        }
    }

    @Override
    void observeAttempt(Attempt attempt) {
        if (attempt.code == ReplyCode.RESULT) {
            resultCount++;
            String digest = genuineDigests.get(new DigestKey(attempt.source, attempt.model, attempt.digestIndex));
            if (digest == null) {
                addViolation(attempt, "the answer is not from the digest that the reply names");
            } else if (!policies.isPossiblyApproved(attempt.model, digest, attempt.sentMicros, attempt.endMicros)) {
                addViolation(attempt, digest + " was revoked or not yet approved");
            }
        }
    }

    @Override
    Verdict finishCheck() {
        return createVerdict(
                "P5",
                "only approved digests answer",
                resultCount > 0,
                formatText("%d results from %d digests", resultCount, new HashSet<>(genuineDigests.values()).size()));
    }
}
