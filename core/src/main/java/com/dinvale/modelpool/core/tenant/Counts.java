package com.dinvale.modelpool.core.tenant;

/** Requests of all gateways, which decay with time, and the part of them that this gateway has yet to report. */
class Counts {
    double offered;
    double admitted;
    double unreportedOffered;
    double unreportedAdmitted;

    final void recordOffer(double amount) {
        offered += amount;
        unreportedOffered += amount;
    }

    final void withdrawOffer(double amount) {
        offered = Math.max(0, offered - amount);
        unreportedOffered = Math.max(0, unreportedOffered - amount);
    }

    final void recordAdmission(double amount) {
        admitted += amount;
        unreportedAdmitted += amount;
    }

    final void markReported() {
        unreportedOffered = 0;
        unreportedAdmitted = 0;
    }

    final void scaleCounts(double factor) {
        offered *= factor;
        admitted *= factor;
        unreportedOffered *= factor;
        unreportedAdmitted *= factor;
    }
}
