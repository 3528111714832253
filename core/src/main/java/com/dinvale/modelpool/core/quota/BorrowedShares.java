package com.dinvale.modelpool.core.quota;

import com.dinvale.modelpool.api.proto.*;
import java.util.*;

/** The aggregator's side of the loans of one model: what it requests from its peers, and what they have lent. */
final class BorrowedShares {
    private final QuotaManager manager;
    private final ModelQuota model;
    private final TokenBucket bucket;
    private final Map<PeerSession, Integer> unitsByLender = new LinkedHashMap<>();

    /** The lenders that have answered {@link #request}. */
    private final Set<PeerSession> answeredLenders = new HashSet<>();

    private ShareRequest request;

    BorrowedShares(QuotaManager manager, ModelQuota model, TokenBucket bucket) {
        this.manager = manager;
        this.model = model;
        this.bucket = bucket;
        request = ShareRequest.newBuilder().setAggregateId(manager.createId()).build();
    }

    ShareRequest getRequest() {
        return request;
    }

    /** Returns the borrowed fraction of the quota. */
    double getShare() {
        double share = 0;
        for (Map.Entry<PeerSession, Integer> loan : unitsByLender.entrySet()) {
            share += computeShare(loan.getKey(), loan.getValue());
        }
        return share;
    }

    /** Whether some lender admits from a part of its own share. */
    boolean hasPartialLoans() {
        return unitsByLender.values().stream().anyMatch(units -> units < ShareLoan.WHOLE_UNITS);
    }

    int getUnits(PeerSession lender) {
        return unitsByLender.getOrDefault(lender, 0);
    }

    boolean isAnswered(long nowNanos) {
        return manager.getSessions().stream().noneMatch(peer -> isAnswerMissing(peer, nowNanos));
    }

    private boolean isAnswerMissing(PeerSession peer, long nowNanos) {
        return peer.isInContact(nowNanos) && !answeredLenders.contains(peer);
    }

    void startRound(QuotaPressure pressure, int maxUnits, long nowNanos) {
        request = request.toBuilder()
                .setRound(request.getRound() + 1)
                .setPressure(pressure)
                .setMaxUnits(maxUnits)
                .build();
        discardAnswers();
        sendRequests(nowNanos);
    }

    /** Makes {@link #sendRequests} ask every peer again. */
    void discardAnswers() {
        answeredLenders.clear();
    }

    void sendRequests(long nowNanos) {
        for (PeerSession peer : manager.getSessions()) {
            if (isAnswerMissing(peer, nowNanos)) {
                model.sendEntry(peer, QuotaEntry.newBuilder().setShareRequest(request));
            }
        }
    }

    /**
     * A reduction is left unconfirmed while the rest of the bucket cannot cover {@code escrowCount} granted tokens. So is
     * one from an earlier round: the lender's next answer replaces it, and would discard the tokens in its receipt.
     */
    void onOffer(PeerSession lender, ShareTransfer offer, int escrowCount, long nowNanos) {
        boolean current = offer.getRound() == request.getRound();
        if (current) {
            answeredLenders.add(lender);
        }
        int addedUnits = offer.getUnits() - getUnits(lender);
        double addedShare = computeShare(lender, addedUnits);
        boolean coversEscrow = escrowCount == 0 || model.getBurst() * (model.getShare() + addedShare) >= escrowCount;
        if (addedUnits < 0 && !(coversEscrow && current)) {
            return;
        }
        double returnedTokens = addedShare < 0 ? -addedShare * getTokensPerShare(nowNanos) : 0;
        bucket.addTokens(-returnedTokens, nowNanos);
        unitsByLender.put(lender, offer.getUnits());
        model.updateShare(nowNanos);
        bucket.addTokens(Math.min(offer.getTokens(), model.getBurst() * Math.max(0, addedShare)), nowNanos);
        if (coversEscrow && offer.getNeedsReceipt()) {
            sendReceipt(
                    lender,
                    ShareReceipt.newBuilder().setOfferId(offer.getOfferId()).setTokens(returnedTokens));
        }
    }

    boolean removeLender(PeerSession lender) {
        answeredLenders.remove(lender);
        return unitsByLender.remove(lender) != null;
    }

    /** Ends every loan. No granted token may be outstanding. */
    void returnShares(long nowNanos) {
        double tokensPerShare = getTokensPerShare(nowNanos);
        unitsByLender.forEach((lender, units) -> {
            double tokens = tokensPerShare * computeShare(lender, units);
            bucket.addTokens(-tokens, nowNanos);
            sendReceipt(lender, ShareReceipt.newBuilder().setClosed(true).setTokens(tokens));
        });
    }

    private double getTokensPerShare(long nowNanos) {
        return model.getShare() == 0 ? 0 : Math.max(0, bucket.getTokens(nowNanos)) / model.getShare();
    }

    private static double computeShare(PeerSession lender, int units) {
        return lender.share * units / ShareLoan.WHOLE_UNITS;
    }

    private void sendReceipt(PeerSession lender, ShareReceipt.Builder receipt) {
        model.sendEntry(
                lender, QuotaEntry.newBuilder().setShareReceipt(receipt.setAggregateId(request.getAggregateId())));
    }
}
