package com.dinvale.modelpool.artifact;

import com.dinvale.modelpool.api.InvalidInputException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongConsumer;

/** A local file that is about to be pushed, with the manifest that the store must end up with. */
public record UploadSource(Path file, ChunkManifest manifest) {
    /** Returns the size of {@code file}; throws {@link InvalidInputException} unless it can be pushed. */
    public static long checkFile(Path file) {
        if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
            throw new InvalidInputException(
                    file + (Files.exists(file) ? " is not a readable regular file" : " does not exist"));
        }
        long sizeBytes = file.toFile().length();
        if (sizeBytes == 0 || sizeBytes > ChunkManifest.MAX_ARTIFACT_BYTES) {
            throw new InvalidInputException(
                    file + " has " + sizeBytes + " bytes; an artifact has 1 to " + ChunkManifest.MAX_ARTIFACT_BYTES);
        }
        return sizeBytes;
    }

    /** Opens {@code file}. {@code progress} gets the size of each read. */
    public static InputStream openFile(Path file, LongConsumer progress) throws IOException {
        return new FilterInputStream(Files.newInputStream(file)) {
            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                int byteCount = super.read(target, offset, length);
                progress.accept(Math.max(0, byteCount));
                return byteCount;
            }
        };
    }

    public static UploadSource inspectFile(Path file, LongConsumer progress) {
        long sizeBytes = checkFile(file);
        try (InputStream input = openFile(file, progress)) {
            return new UploadSource(file, ManifestBuilder.computeManifest(input, sizeBytes));
        } catch (IOException e) {
            throw new InvalidInputException("cannot read " + file + ": " + e.getMessage(), e);
        }
    }
}
