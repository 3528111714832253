package com.dinvale.modelpool.core.lease;

import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.LeaseRequestMessage;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the leader has heard from one incarnation of a gateway. */
final class GatewayRecord {
    private final NavigableMap<Long, Long> firstReportNanosByRevision = new TreeMap<>();
    LeaseRequestMessage latest;
    long lastHeardNanos;

    /** The incarnation was running at this time, or started later. */
    long probedNanos;

    /** The leader has confirmed its leadership since the incarnation started, so no recovery had ended the term by then. */
    boolean granted;

    GatewayRecord(LeaseRequestMessage first) {
        latest = first;
    }

    /** Returns the record of the process that {@code member} stands for, or of its successor. */
    static @Nullable GatewayRecord findRecord(Map<String, GatewayRecord> records, GatewayMember member) {
        GatewayRecord record = records.get(member.getId());
        if (record != null && GatewayMembers.matchesSender(member, record.latest)) {
            return record;
        }
        for (GatewayRecord other : records.values()) {
            if (other.isRenamedFrom(member.getId(), member.getStorageId())) {
                return other;
            }
        }
        return null;
    }

    /** Returns whether the incarnation has taken over the directory {@code storageId} of the gateway {@code gatewayId}. */
    boolean isRenamedFrom(String gatewayId, long storageId) {
        return latest.getFormerId().equals(gatewayId) && storageId != 0 && latest.getStorageId() == storageId;
    }

    void recordReport(LeaseRequestMessage report, long nowNanos, long fencedRevision) {
        latest = report;
        lastHeardNanos = nowNanos;
        if (report.getAppliedRevision() > getAppliedRevision()) {
            firstReportNanosByRevision.headMap(fencedRevision).clear();
            firstReportNanosByRevision.put(report.getAppliedRevision(), nowNanos);
        }
    }

    /** Returns a time between which and its latest report the incarnation has not heard the gateway {@code peerId}. */
    long getLastContactNanos(String peerId) {
        return lastHeardNanos - latest.getSilenceNanosByGatewayIdOrDefault(peerId, 0);
    }

    long getAppliedRevision() {
        return firstReportNanosByRevision.isEmpty() ? 0 : firstReportNanosByRevision.lastKey();
    }

    /** Returns a time by which the incarnation had applied {@code revision}, or {@code Long.MAX_VALUE}. */
    long getAppliedNanos(long revision) {
        Map.Entry<Long, Long> entry = firstReportNanosByRevision.ceilingEntry(revision);
        return entry == null ? Long.MAX_VALUE : entry.getValue();
    }
}
