package com.dinvale.modelpool.core.quota;

import com.dinvale.modelpool.api.proto.*;
import java.util.*;

/** The aggregator's side of the loans of one model: what it requests from its peers, and what they have lent. */
final class BorrowedShares {
    private final PeerGroup peers;
    private final ModelShare share;
    private final TokenBucket bucket;
    private final Map<PeerSession, Integer> unitsByLender = new LinkedHashMap<>();

    /** The lenders that have answered {@link #request}. */
    private final Set<PeerSession> answeredLenders = new HashSet<>();

    private ShareRequest request;

    BorrowedShares(PeerGroup peers, ModelShare share) {
        this.peers = peers;
        this.share = share;
        bucket = share.bucket;
        request = ShareRequest.newBuilder().setAggregateId(peers.createId()).build();
    }

    ShareRequest getRequest() {
        return request;
    }

    boolean isPressureHigh() {
        return request.getPressure() == QuotaPressure.QUOTA_PRESSURE_HIGH;
    }

    void updateShare(long nowNanos) {
        double borrowedShare = 0;
        for (Map.Entry<PeerSession, Integer> loan : unitsByLender.entrySet()) {
            borrowedShare += computeShare(loan.getKey(), loan.getValue());
        }
        share.setBorrowedShare(borrowedShare, nowNanos);
    }

    boolean isAnswered(long nowNanos) {
        return peers.awaitedIds.isEmpty() && peers.sessions.stream().noneMatch(peer -> isAnswerMissing(peer, nowNanos));
    }

    private boolean isAnswerMissing(PeerSession peer, long nowNanos) {
        return peer.isInContact(nowNanos) && !answeredLenders.contains(peer);
    }

    void startRound(QuotaPressure pressure, int maxUnits, long nowNanos) {
        request = request.toBuilder()
                .setRound(request.getRound() + 1)
                .setPressure(pressure)
                .setMaxUnits(Math.min(maxUnits, ShareLoan.WHOLE_UNITS))
                .build();
        discardAnswers();
        sendRequests(nowNanos);
    }

    /** Makes {@link #sendRequests} ask every peer again. */
    void discardAnswers() {
        answeredLenders.clear();
    }

    void sendRequests(long nowNanos) {
        for (PeerSession peer : peers.sessions) {
            sendRequest(peer, nowNanos);
        }
    }

    void sendRequest(PeerSession peer, long nowNanos) {
        if (isAnswerMissing(peer, nowNanos)) {
            share.sendEntry(peer, QuotaEntry.newBuilder().setShareRequest(request));
        }
    }

    /**
     * A reduction is left unconfirmed while the rest of the bucket cannot cover the granted tokens. So is
     * one from an earlier round: the lender's next answer replaces it, and would discard the tokens in its acknowledgement.
     */
    void onOffer(PeerSession lender, ShareTransfer offer, long nowNanos) {
        int escrowCount = share.getEscrowCount();
        boolean current = offer.getRound() == request.getRound();
        if (current) {
            answeredLenders.add(lender);
        }
        int addedUnits = offer.getUnits() - unitsByLender.getOrDefault(lender, 0);
        double addedShare = computeShare(lender, addedUnits);
        boolean coversEscrow = escrowCount == 0 || share.getBurst() * (share.getFraction() + addedShare) >= escrowCount;
        if (addedUnits < 0 && !(coversEscrow && current)) {
            return;
        }
        double returnedTokens = addedShare < 0 ? -addedShare * getTokensPerShare(nowNanos) : 0;
        bucket.addTokens(-returnedTokens, nowNanos);
        unitsByLender.put(lender, offer.getUnits());
        updateShare(nowNanos);
        share.addLoanTokens(Math.min(offer.getTokens(), share.getBurst() * Math.max(0, addedShare)), nowNanos);
        if (coversEscrow && offer.getNeedsAck()) {
            sendAck(lender, ShareAck.newBuilder().setOfferId(offer.getOfferId()).setTokens(returnedTokens));
        }
    }

    void removeLender(PeerSession lender, long nowNanos) {
        answeredLenders.remove(lender);
        unitsByLender.remove(lender);
        updateShare(nowNanos);
    }

    /** Ends every loan. No granted token may be outstanding. */
    void returnShares(long nowNanos) {
        double tokensPerShare = getTokensPerShare(nowNanos);
        unitsByLender.forEach((lender, units) -> {
            double tokens = tokensPerShare * computeShare(lender, units);
            bucket.addTokens(-tokens, nowNanos);
            sendAck(lender, ShareAck.newBuilder().setClosed(true).setTokens(tokens));
        });
        unitsByLender.clear();
        updateShare(nowNanos);
    }

    private double getTokensPerShare(long nowNanos) {
        return share.getFraction() == 0 ? 0 : Math.max(0, bucket.getTokens(nowNanos)) / share.getFraction();
    }

    private static double computeShare(PeerSession lender, int units) {
        return lender.share * units / ShareLoan.WHOLE_UNITS;
    }

    private void sendAck(PeerSession lender, ShareAck.Builder ack) {
        share.sendEntry(lender, QuotaEntry.newBuilder().setShareAck(ack.setAggregateId(request.getAggregateId())));
    }
}
