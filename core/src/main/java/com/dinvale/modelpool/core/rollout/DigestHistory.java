package com.dinvale.modelpool.core.rollout;

import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import java.util.ArrayList;
import java.util.List;

/**
 * What the history of changes says about the active digest of a model without a record.
 *
 * @param earlierDigests those that were active before it and were not taken back, approved or not; the oldest first
 * @param undone the last change of the active digest went back to an earlier digest
 */
public record DigestHistory(List<String> earlierDigests, boolean undone) {
    static DigestHistory parseEntries(List<HistoryEntry> entries, ModelPolicy model) {
        if (model.getApprovedCount() < 2) {
            return new DigestHistory(List.of(), false);
        }
        String changePrefix = "~ " + model.getName() + ": active_digest ";
        String additionPrefix = "+ " + model.getName() + ": ";
        List<String> digests = new ArrayList<>();
        boolean undone = false;
        boolean abbreviated = false;
        for (HistoryEntry entry : entries) {
            for (String line : entry.getChangesList()) {
                abbreviated |= line.startsWith("... ");
                if (line.startsWith(additionPrefix)) {
                    digests.clear();
                    undone = false;
                } else if (line.startsWith(changePrefix)) {
                    for (String digest : line.substring(changePrefix.length()).split(" -> ", -1)) {
                        undone = activateDigest(digests, digest);
                    }
                }
            }
        }
        // The history is bounded, and a restore may lose it, so it may lack the last change.
        if (digests.isEmpty() || !digests.getLast().equals(model.getActiveDigest())) {
            List<String> approved = ModelSchema.listDigests(model);
            if (!abbreviated
                    && approved.indexOf(model.getActiveDigest()) < approved.indexOf(model.getPreviousDigest())) {
                // Commands append approvals, so the active digest is the older one. A large pool file may have any
                // order.
                activateDigest(digests, model.getActiveDigest());
            }
            activateDigest(digests, model.getPreviousDigest());
            undone = activateDigest(digests, model.getActiveDigest());
        }
        digests.removeLast();
        return new DigestHistory(List.copyOf(digests), undone);
    }

    /** Makes {@code digest} the last of {@code digests}. Returns whether it was one of them, and drops the later ones if so. */
    private static boolean activateDigest(List<String> digests, String digest) {
        int index = digests.indexOf(digest);
        if (index >= 0) {
            digests.subList(index, digests.size()).clear();
        }
        digests.add(digest);
        return index >= 0;
    }
}
