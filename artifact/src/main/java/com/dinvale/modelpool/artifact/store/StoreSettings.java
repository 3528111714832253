package com.dinvale.modelpool.artifact.store;

import com.dinvale.modelpool.api.Address;
import java.nio.file.Path;
import java.util.Map;

/**
 * The settings of one bundled store.
 *
 * @param tokenFile holds the root token, which is the same on every store
 * @param bytesPerSecond caps the content that all readers together are sent; 0 means no limit
 * @param peers the HTTP address of every store, this one included, by id; empty for a single store
 */
public record StoreSettings(Path tokenFile, long bytesPerSecond, boolean pacingEnabled, Map<String, Address> peers) {
    public static StoreSettings createSingle(Path tokenFile, long bytesPerSecond) {
        return new StoreSettings(tokenFile, bytesPerSecond, true, Map.of());
    }
}
