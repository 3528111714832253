package com.dinvale.modelpool.gateway.frontend;

/** What the {@link MetadataCall}s of one {@link Kind} share. */
record MetadataLimit(KeyPermits permits, QueryQueue queries) {
    /** Each kind has its own permits and queue, so that a flood of one does not delay another. */
    enum Kind {
        /** Needs no key. */
        HEALTH(4096),
        /** Describes the server or one model. */
        DESCRIPTION(8192),
        /** May describe hundreds of models. */
        LISTING(1024);

        final int maxCallCount;

        Kind(int maxCallCount) {
            this.maxCallCount = maxCallCount;
        }
    }
}
