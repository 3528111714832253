package com.dinvale.modelpool.artifact.s3;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.artifact.UploadSource;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.utils.Md5Utils;

/** Uploads files in parts. Each part is checked against the manifest, so a file that changes cannot replace a good copy. */
final class S3Uploader {
    private static final int MIN_PART_BYTES = 16 << 20;
    private static final int MAX_PART_COUNT = 10_000;
    private static final int CONCURRENT_PARTS = 4;

    private final S3Client client;
    private final String bucket;
    /** Bounds the memory of all uploads together. */
    private final Semaphore partBuffers = new Semaphore(CONCURRENT_PARTS);

    S3Uploader(S3Client client, String bucket) {
        this.client = client;
        this.bucket = bucket;
    }

    /** Returns the entity tag. {@code Content-MD5} is the one checksum that every S3 server verifies. */
    String putObject(String key, byte[] content) {
        return client.putObject(
                        request -> request.bucket(bucket).key(key).contentMD5(Md5Utils.md5AsBase64(content)),
                        createBody(content))
                .eTag();
    }

    private static RequestBody createBody(byte[] content) {
        return RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(content), content.length, "application/octet-stream");
    }

    void uploadFile(UploadSource source, String key) {
        int chunkCount = source.manifest().getChunkCount();
        int partChunks =
                Math.max(MIN_PART_BYTES / source.manifest().getChunkBytes(), Math.ceilDiv(chunkCount, MAX_PART_COUNT));
        if (chunkCount <= partChunks) {
            sendPart(source, 0, chunkCount, part -> putObject(key, part));
            return;
        }
        String uploadId = client.createMultipartUpload(
                        request -> request.bucket(bucket).key(key))
                .uploadId();
        try {
            List<CompletedPart> parts = IntStream.rangeClosed(1, Math.ceilDiv(chunkCount, partChunks))
                    .boxed()
                    .gather(Gatherers.mapConcurrent(
                            CONCURRENT_PARTS,
                            number -> CompletedPart.builder()
                                    .partNumber(number)
                                    .eTag(sendPart(
                                            source,
                                            (number - 1) * partChunks,
                                            Math.min(chunkCount, number * partChunks),
                                            part -> client.uploadPart(
                                                            request -> request.bucket(bucket)
                                                                    .key(key)
                                                                    .uploadId(uploadId)
                                                                    .partNumber(number)
                                                                    .contentMD5(Md5Utils.md5AsBase64(part)),
                                                            createBody(part))
                                                    .eTag()))
                                    .build()))
                    .toList();
            client.completeMultipartUpload(request ->
                    request.bucket(bucket).key(key).uploadId(uploadId).multipartUpload(upload -> upload.parts(parts)));
        } catch (RuntimeException e) {
            try {
                client.abortMultipartUpload(
                        request -> request.bucket(bucket).key(key).uploadId(uploadId));
            } catch (SdkException abortFailure) {
                e.addSuppressed(abortFailure);
            }
            throw e;
        }
    }

    /** Passes chunks {@code firstIndex} to {@code endIndex} (exclusive) to {@code sender}, and returns its entity tag. */
    private String sendPart(UploadSource source, int firstIndex, int endIndex, Function<byte[], String> sender) {
        ChunkManifest manifest = source.manifest();
        long offset = manifest.getChunkOffset(firstIndex);
        partBuffers.acquireUninterruptibly();
        try (RandomAccessFile file = new RandomAccessFile(source.file().toFile(), "r")) {
            byte[] part = new byte[(int) (manifest.getChunkOffset(endIndex) - offset)];
            file.seek(offset);
            file.readFully(part);
            for (int index = firstIndex; index < endIndex; index++) {
                if (!manifest.verifyChunk(
                        index,
                        ByteBuffer.wrap(
                                part,
                                (int) (manifest.getChunkOffset(index) - offset),
                                manifest.getChunkLength(index)))) {
                    throw new IOException("it changed during the upload");
                }
            }
            return sender.apply(part);
        } catch (IOException e) {
            throw new OperationFailedException("cannot read " + source.file() + ": " + e, e);
        } finally {
            partBuffers.release();
        }
    }
}
