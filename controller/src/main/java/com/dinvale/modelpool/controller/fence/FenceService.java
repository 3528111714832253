package com.dinvale.modelpool.controller.fence;

import com.dinvale.modelpool.controller.LeaderContext;
import com.dinvale.modelpool.controller.LeaderService;
import java.util.concurrent.CompletableFuture;

/** The leader's side of the approval lease. The fence itself follows. */
public final class FenceService implements LeaderService {
    private final LeaderContext context;

    public FenceService(LeaderContext context) {
        this.context = context;
    }

    /** Completes when the committed {@code revision} may be acknowledged. */
    public CompletableFuture<Void> awaitAcknowledgement(long revision) {
        return context.commitFencedRevision(revision);
    }

    @Override
    public void close() {}
}
