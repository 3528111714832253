package com.dinvale.modelpool.api;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map whose versions share every shard that no change has touched. A lookup costs as much as in a
 * {@link HashMap}, while a change and a comparison of two related versions cost one shard for each changed key.
 */
final class ShardedMap<V> {
    /** 256 shards are near the square root of the number of models in a large pool, where a change costs least. */
    private static final int SHARD_BITS = 8;

    private final List<Map<String, V>> shards;

    private ShardedMap(List<Map<String, V>> shards) {
        this.shards = shards;
    }

    static <V> ShardedMap<V> createEmpty() {
        return new ShardedMap<>(Collections.nCopies(1 << SHARD_BITS, Map.of()));
    }

    /** Uses the high bits of a multiplicative hash, because each shard's table uses the low bits of the plain one. */
    private static int selectShard(String key) {
        return (key.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - SHARD_BITS);
    }

    @Nullable
    V get(String key) {
        return shards.get(selectShard(key)).get(key);
    }

    /** Returns the values of this map for which {@code other} has no identical value under the same key. */
    @SuppressWarnings("ReferenceEquality") // Identity is what tells that two versions share a shard or a value.
    List<V> listUnsharedValues(ShardedMap<V> other) {
        List<V> values = new ArrayList<>();
        for (int index = 0; index < shards.size(); index++) {
            Map<String, V> otherShard = other.shards.get(index);
            if (shards.get(index) != otherShard) {
                shards.get(index).forEach((key, value) -> {
                    if (value != otherShard.get(key)) {
                        values.add(value);
                    }
                });
            }
        }
        return values;
    }

    Builder toBuilder() {
        return new Builder();
    }

    /** Collects changes of the enclosing map. It must not be used after {@link #build}. */
    final class Builder {
        private final List<Map<String, V>> nextShards = new ArrayList<>(shards);

        @Nullable
        V get(String key) {
            return nextShards.get(selectShard(key)).get(key);
        }

        void put(String key, V value) {
            getWritableShard(key).put(key, value);
        }

        void remove(String key) {
            getWritableShard(key).remove(key);
        }

        @SuppressWarnings("ReferenceEquality") // A shard that is still the original's must be copied.
        private Map<String, V> getWritableShard(String key) {
            int index = selectShard(key);
            if (nextShards.get(index) == shards.get(index)) {
                nextShards.set(index, new HashMap<>(shards.get(index)));
            }
            return nextShards.get(index);
        }

        ShardedMap<V> build() {
            return new ShardedMap<>(nextShards);
        }
    }
}
