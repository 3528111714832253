package com.dinvale.modelpool.gateway.telemetry;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.core.usage.UsageReporter;
import com.dinvale.modelpool.core.usage.UsageTable;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** A gateway's usage since its last report. Thread-safe. */
public final class UsageMeter {
    private static final UsageTable.Counts RESULT = new UsageTable.Counts(1, 1, 0, 0);
    private static final UsageTable.Counts REFUSAL = new UsageTable.Counts(1, 0, 1, 0);
    private static final UsageTable.Counts FAILURE = new UsageTable.Counts(1, 0, 0, 0);

    private UsageTable table = new UsageTable(UsageReporter.MAX_ROWS);

    /** {@code reason} is null for a result. */
    public void recordReply(Caller caller, String modelName, @Nullable Reason reason) {
        addCounts(
                caller,
                modelName,
                reason == null ? RESULT : reason.getOutcome() == Outcome.OVERLOAD ? REFUSAL : FAILURE);
    }

    public void recordSlotTime(Caller caller, String modelName, long slotNanos) {
        addCounts(caller, modelName, new UsageTable.Counts(0, 0, 0, (slotNanos + 500) / 1000));
    }

    private synchronized void addCounts(Caller caller, String modelName, UsageTable.Counts counts) {
        table.addRow(UsageTable.Part.WHOLE, caller.tenant(), modelName, caller.keyName(), counts);
    }

    /** Returns the encoded counts, and resets them. */
    public ByteString takeRows() {
        UsageTable taken;
        synchronized (this) {
            if (table.getSize() == 0) {
                return ByteString.EMPTY;
            }
            taken = table;
            table = new UsageTable(UsageReporter.MAX_ROWS);
        }
        return taken.encodeRows();
    }
}
