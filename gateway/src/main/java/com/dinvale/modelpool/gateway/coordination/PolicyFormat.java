package com.dinvale.modelpool.gateway.coordination;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.StateFiles;
import com.dinvale.modelpool.api.proto.StoredDifference;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The content of a gateway's policy file. A small policy is stored in full. A large one is stored as its difference from a
 * base, which is a whole policy in the directory {@code bases}, and is renewed in the background. So each revision still
 * replaces one file atomically (journal/policy-deltas.md). Confined to the store's writer.
 */
final class PolicyFormat {
    private static final Logger LOG = LoggerFactory.getLogger(PolicyFormat.class);

    /** Up to this size, the syncs of a write cost more than its bytes. */
    static final int MAX_INLINE_BYTES = 256 << 10;

    private record Base(String name, PolicySnapshot policy) {}

    /** {@code inline} is false for a file that release 0.4.0 cannot read. */
    record Content(PolicySnapshot policy, boolean inline) {}

    private final Path baseDirectory;
    private final Executor background;
    private @Nullable Base base;
    private @Nullable CompletableFuture<Base> nextBase;

    /** The size of all differences from {@link #base} that have been written. */
    private long writtenBytes;

    private boolean hasUnusedBases = true;

    PolicyFormat(Path directory, Executor background) {
        baseDirectory = directory.resolve("bases");
        this.background = background;
    }

    Content readPolicy(Path file) throws IOException {
        int firstTag = StateFiles.readStream(file, input -> input.readTag());
        if (WireFormat.getTagFieldNumber(firstTag) != StoredDifference.BASE_NAME_FIELD_NUMBER) {
            return new Content(StateFiles.readStream(file, PolicySnapshot::readPolicy), true);
        }
        StoredDifference difference = StateFiles.readMessage(file, StoredDifference.parser());
        PolicySnapshot policy = StateFiles.readStream(
                        baseDirectory.resolve(difference.getBaseName()), PolicySnapshot::readPolicy)
                .applySplitUpdate(difference.getUpdate(), difference.getModels().newCodedInput());
        if (policy.getRevision() != difference.getUpdate().getPolicy().getRevision()) {
            throw new IOException(file + " does not fit its base " + difference.getBaseName());
        }
        return new Content(policy, false);
    }

    /** Writes {@code policy} durably, and returns {@link Content#inline}. */
    boolean writePolicy(Path file, PolicySnapshot policy) throws IOException {
        Base used = base;
        if (nextBase != null && nextBase.isDone()) {
            used = nextBase.isCompletedExceptionally() ? used : nextBase.resultNow();
            nextBase = null;
            writtenBytes = 0;
        }
        if (policy.getSizeBytes() <= MAX_INLINE_BYTES) {
            setBase(null);
            StateFiles.writeStream(file, policy::writePolicy);
            return true;
        }
        if (used == null || !isUsable(used, policy)) {
            used = writeBase(policy);
        }
        setBase(used);
        PolicySnapshot.SplitUpdate update = policy.createSplitUpdate(used.policy());
        StateFiles.writeMessage(
                file,
                StoredDifference.newBuilder()
                        .setBaseName(used.name())
                        .setUpdate(update.head())
                        .setModels(update.models())
                        .build());
        writtenBytes +=
                update.head().getSerializedSize() + (long) update.models().size();
        return false;
    }

    private boolean isUsable(Base candidate, PolicySnapshot policy) {
        return policy.getSettings()
                        .getClusterId()
                        .equals(candidate.policy().getSettings().getClusterId())
                && policy.getRevision() >= candidate.policy().getRevision()
                && Files.exists(baseDirectory.resolve(candidate.name()));
    }

    private void setBase(@Nullable Base next) {
        if (next == null ? base != null : !next.equals(base)) {
            base = next;
            writtenBytes = 0;
            hasUnusedBases = true;
        }
    }

    private Base writeBase(PolicySnapshot policy) throws IOException {
        // Each write has a directory of its own for its temporary file.
        String name = policy.getRevision() + "-" + Long.toHexString(new SecureRandom().nextLong()) + "/policy";
        Path file = baseDirectory.resolve(name);
        if (Files.notExists(baseDirectory)) {
            Files.createDirectory(baseDirectory);
        }
        Path directory = Files.createDirectory(file.resolveSibling(""));
        try {
            StateFiles.writeStream(file, policy::writePolicy);
        } catch (IOException e) {
            // The retries on a full disk must not add up.
            deleteBase(directory);
            throw e;
        }
        StateFiles.syncPath(baseDirectory);
        StateFiles.syncPath(baseDirectory.resolve(".."));
        return new Base(name, policy);
    }

    /**
     * Must follow each write once it has replaced the previous file. A base is renewed when the differences from it have
     * cost as much as that does, which keeps the sum of both within twice its minimum.
     */
    void maintainBases(PolicySnapshot stored) {
        if (nextBase == null && hasUnusedBases) {
            deleteUnusedBases();
        }
        if (nextBase == null && base != null && writtenBytes > stored.getSizeBytes()) {
            CompletableFuture<Base> pending = new CompletableFuture<>();
            nextBase = pending;
            hasUnusedBases = true;
            background.execute(() -> {
                try {
                    pending.complete(writeBase(stored));
                } catch (IOException | RuntimeException e) {
                    LOG.warn("cannot renew the base in {}: {}", baseDirectory, e.toString());
                    pending.completeExceptionally(e);
                }
            });
        }
    }

    private static void deleteBase(Path directory) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
        Files.delete(directory);
    }

    private void deleteUnusedBases() {
        hasUnusedBases = false;
        if (Files.notExists(baseDirectory)) {
            return;
        }
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(baseDirectory)) {
            for (Path directory : directories) {
                if (base == null || !baseDirectory.resolve(base.name()).startsWith(directory)) {
                    deleteBase(directory);
                }
            }
        } catch (IOException e) {
            LOG.warn("cannot delete the unused bases in {}: {}", baseDirectory, e.toString());
        }
    }
}
