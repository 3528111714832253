package com.dinvale.modelpool.core.placement.state;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.ProvenVersion;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.ArrayList;
import java.util.List;

/** Changes the proven versions of one model's record by the evidence in {@code history}. */
record ProvenVersions(VersionHistory history, ModelPolicy policy) {
    private static final int MAX_PROVEN_VERSIONS = 8;
    private static final int MAX_SIGNATURE_BYTES = 4096;

    /** Makes {@code version} the latest proven one of {@code next}, unless it has only failed. */
    RolloutRecord.Builder addVersion(RolloutRecord.Builder next, ReplicaVersion version) {
        if (history.hasOnlyFailed(version)) {
            return next;
        }
        ProvenVersion known = RolloutRecords.findLastProven(next.build(), version::equals);
        List<ProvenVersion> others =
                new ArrayList<>(RolloutRecords.retainProven(next.build(), other -> !other.equals(version))
                        .getProvenList());
        if (others.size() >= MAX_PROVEN_VERSIONS) {
            // A revocation needs another digest, however often the memory of this one has changed.
            others.remove(others.stream()
                    .limit(others.size() - 1)
                    .filter(other -> other.getVersion().getDigest().equals(version.getDigest()))
                    .findFirst()
                    .orElse(others.getFirst()));
        }
        next.clearProven();
        others.forEach(other -> next.addProven(other.toBuilder().clearSignature()));
        ProvenVersion.Builder proven = next.addProvenBuilder()
                .setVersion(version)
                .setMemoryDerived(policy.getMemoryDerived())
                .setUnconfirmed(!history.hasResult(version) && (known == null || known.getUnconfirmed()));
        ModelSignature signature = history.findSignature(version);
        if (signature != null && signature.getSerializedSize() <= MAX_SIGNATURE_BYTES) {
            proven.setSignature(signature);
        }
        return next;
    }

    /** Returns the record after the first outcomes of the versions that were proven without a request. */
    RolloutRecord applyOutcomes() {
        RolloutRecord record = history.getRecord();
        ReplicaVersion active = record.getActive().getVersion();
        for (int index = 0; index < record.getProvenCount(); index++) {
            ProvenVersion proven = record.getProven(index);
            if (proven.getUnconfirmed() && history.hasResult(proven.getVersion())) {
                return record.toBuilder()
                        .setProven(index, proven.toBuilder().clearUnconfirmed())
                        .build();
            }
            if (proven.getUnconfirmed() && history.hasOnlyFailed(proven.getVersion())) {
                RolloutRecord next = record.toBuilder().removeProven(index).build();
                ProvenVersion earlier = RolloutRecords.findLastProven(next, version -> !version.equals(active));
                return earlier != null
                                && proven.getInferred()
                                && record.getFallback().equals(proven.getVersion())
                        ? next.toBuilder().setFallback(earlier.getVersion()).build()
                        : next;
            }
        }
        ReplicaVersion serving = RolloutRecords.getSettledVersion(record);
        return RolloutRecords.findLastProven(record, serving::equals) == null && history.hasResult(serving)
                ? addVersion(record.toBuilder(), serving).build()
                : record;
    }

    /**
     * Returns the record after the verdict on its first unverified version, or the same record while there is none. The
     * version passes if it loads, and breaks no client of the proven one before it.
     */
    RolloutRecord verifyNextVersion(boolean unloadable) {
        RolloutRecord record = history.getRecord();
        ModelSignature signature = history.findSignature(record.getFallback());
        if (signature == null && !unloadable) {
            return record;
        }
        ProvenVersion earlier = RolloutRecords.findLastProven(record, _ -> true);
        ModelSignature expected = earlier == null ? null : history.findSignature(earlier.getVersion());
        RolloutRecord.Builder next = record.toBuilder();
        if (earlier != null && expected == null) {
            // The record lacks that signature, and only an earlier leader has seen it.
            return next.removeProven(next.getProvenCount() - 1)
                    .setFallback(earlier.getVersion())
                    .clearUnverified()
                    .addUnverified(earlier.getVersion())
                    .addAllUnverified(record.getUnverifiedList())
                    .build();
        }
        if (signature != null && (expected == null || SignatureCheck.findBreakingChange(expected, signature) == null)) {
            if (record.getUnverifiedCount() > 1) {
                addVersion(next, record.getFallback());
                next.getProvenBuilder(next.getProvenCount() - 1).setInferred(true);
            } else {
                // A trial would bring a retired version back, and needs capacity that the pool may no longer have.
                next.getActiveBuilder().setStage(Stage.ROLLING).setTrialSkipped(true);
            }
        }
        return RolloutRecords.setUnverified(next, record.getUnverifiedList().subList(1, record.getUnverifiedCount()))
                .build();
    }
}
