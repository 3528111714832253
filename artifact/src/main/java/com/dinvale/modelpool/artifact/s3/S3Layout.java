package com.dinvale.modelpool.artifact.s3;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.artifact.StoreLocation;

/** The keys of an artifact under {@code PREFIX/v1/sha256/}: its content at {@code HEX}, and that key plus a suffix. */
record S3Layout(String bucket, String keyPrefix) {
    static final String MANIFEST = ".manifest";
    /** Written by every push and approval. It holds the SHA-256 of the intact manifest; before 0.5.0 it was empty. */
    static final String RETAINED = ".retained";
    /** An empty object, with a random ending, that exists while a deletion is under way. */
    static final String DELETING = ".deleting-";

    S3Layout(StoreLocation location) {
        this(location.getBucketUrl().getAuthority(), (location.getBucketUrl().getPath() + "/v1/sha256/").substring(1));
    }

    String getKey(String digest, String suffix) {
        return keyPrefix + Digests.getHex(digest) + suffix;
    }

    /** Returns the start of the keys of the clusters' registrations. They end in {@link #RETAINED}, which controllers may write. */
    String getClusterPrefix() {
        return keyPrefix + "cluster-";
    }
}
