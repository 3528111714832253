package com.dinvale.modelpool.core.lease;

import com.dinvale.modelpool.api.PolicySnapshot;

/**
 * What a gateway finds on its disk when it starts.
 *
 * @param storageId identifies the data directory; 0 if it cannot be used
 * @param policy at revision 0 if there is none
 * @param resumable whether {@code policy} has every fenced revision that an earlier incarnation helped to fence
 */
public record StoredPolicy(long storageId, PolicySnapshot policy, boolean resumable) {
    public static StoredPolicy createEmpty(long storageId) {
        return new StoredPolicy(storageId, PolicySnapshot.NONE, false);
    }
}
