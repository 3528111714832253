package com.dinvale.modelpool.core.lease;

/** The sizes of the two kinds of gateway quorum. Every majority intersects every blocking set. */
final class Quorums {
    private Quorums() {}

    static int getMajoritySize(int gatewayCount) {
        return gatewayCount / 2 + 1;
    }

    static int getBlockingSize(int gatewayCount) {
        return (gatewayCount + 1) / 2;
    }
}
