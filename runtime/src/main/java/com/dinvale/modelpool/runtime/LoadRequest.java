package com.dinvale.modelpool.runtime;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What a runtime needs in order to load a model.
 *
 * @param artifact holds the verified bytes only until the load ends, so no result may depend on a later read
 * @param lockableBytes how much of an archive's files may be locked in memory
 * @param threadCount the slots that one request holds, if the worker has that many
 * @param directory for this replica's files, relative to the working directory; the worker deletes it after the exit
 * @param environment the unpacked environment of a Python model
 */
record LoadRequest(
        Path artifact,
        long memoryBytes,
        long lockableBytes,
        int slotCount,
        int threadCount,
        Path directory,
        @Nullable Path environment) {}
