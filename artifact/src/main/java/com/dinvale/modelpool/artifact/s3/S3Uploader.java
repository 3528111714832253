package com.dinvale.modelpool.artifact.s3;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.artifact.UploadSource;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.Part;
import software.amazon.awssdk.utils.Md5Utils;

/** Uploads files in parts. Each part is checked against the manifest, so a file that changes cannot replace a good copy. */
final class S3Uploader implements AutoCloseable {
    private static final int MIN_PART_BYTES = 16 << 20;
    private static final int MAX_PART_COUNT = 10_000;
    private static final int CONCURRENT_PARTS = 4;
    private static final Duration ABORT_TIMEOUT = Duration.ofSeconds(5);
    private static final Logger LOG = LoggerFactory.getLogger(S3Uploader.class);

    private final S3Client client;
    private final String bucket;
    /** Bounds the memory of all uploads together. */
    private final Semaphore partBuffers = new Semaphore(CONCURRENT_PARTS);
    /** The key of each unfinished multipart upload, by id. S3 keeps and bills its parts until it is aborted. */
    private final Map<String, String> openUploads = new ConcurrentHashMap<>();

    private final Thread exitHook = new Thread(this::abortOpenUploads, "s3-abort");

    S3Uploader(S3Client client, String bucket) {
        this.client = client;
        this.bucket = bucket;
        Runtime.getRuntime().addShutdownHook(exitHook);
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

    void uploadFile(UploadSource source, String key, LongConsumer progress) {
        int chunkCount = source.manifest().getChunkCount();
        int partChunks =
                Math.max(MIN_PART_BYTES / source.manifest().getChunkBytes(), Math.ceilDiv(chunkCount, MAX_PART_COUNT));
        if (chunkCount <= partChunks) {
            sendPart(source, 0, chunkCount, progress, part -> putObject(key, part));
            return;
        }
        String uploadId = client.createMultipartUpload(
                        request -> request.bucket(bucket).key(key))
                .uploadId();
        openUploads.put(uploadId, key);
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
                                            progress,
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
            openUploads.remove(uploadId);
        } finally {
            abortOpenUpload(uploadId);
        }
    }

    private void abortOpenUploads() {
        openUploads.keySet().forEach(this::abortOpenUpload);
    }

    private void abortOpenUpload(String uploadId) {
        String key = openUploads.get(uploadId);
        try {
            if (key != null) {
                abortUpload(key, uploadId);
            }
        } catch (SdkException e) {
            LOG.warn("cannot abort the upload of {}; 'artifacts gc' will do that: {}", key, e.getMessage());
        } finally {
            openUploads.remove(uploadId);
        }
    }

    private void abortUpload(String key, String uploadId) {
        client.abortMultipartUpload(request -> request.bucket(bucket)
                .key(key)
                .uploadId(uploadId)
                .overrideConfiguration(configuration -> configuration.apiCallTimeout(ABORT_TIMEOUT)));
    }

    /** Aborts the multipart uploads under {@code keyPrefix} whose process has died, and returns their number. */
    int abortIdleUploads(String keyPrefix, Duration minimumIdleTime) {
        int count = 0;
        for (ListMultipartUploadsResponse page : client.listMultipartUploadsPaginator(
                request -> request.bucket(bucket).prefix(keyPrefix))) {
            Instant now = S3Store.getServerTime(page);
            for (MultipartUpload upload : page.uploads()) {
                Stream<Instant> partTimes = client
                        .listPartsPaginator(request ->
                                request.bucket(bucket).key(upload.key()).uploadId(upload.uploadId()))
                        .parts()
                        .stream()
                        .map(Part::lastModified);
                Instant lastActivity = Stream.concat(Stream.ofNullable(upload.initiated()), partTimes)
                        .filter(Objects::nonNull)
                        .max(Comparator.naturalOrder())
                        .orElse(now);
                if (Math.max(0, Duration.between(lastActivity, now).toSeconds()) >= minimumIdleTime.toSeconds()) {
                    abortUpload(upload.key(), upload.uploadId());
                    count++;
                }
            }
        }
        return count;
    }

    @Override
    public void close() {
        abortOpenUploads();
        try {
            Runtime.getRuntime().removeShutdownHook(exitHook);
        } catch (IllegalStateException e) {
            // The process is exiting, and the hook has run.
        }
    }

    /** Passes chunks {@code firstIndex} to {@code endIndex} (exclusive) to {@code sender}, and returns its entity tag. */
    private String sendPart(
            UploadSource source, int firstIndex, int endIndex, LongConsumer progress, Function<byte[], String> sender) {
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
            String entityTag = sender.apply(part);
            progress.accept(part.length);
            return entityTag;
        } catch (IOException e) {
            throw new OperationFailedException(
                    "cannot read " + source.file() + ": " + ErrorMessages.describeError(e), e);
        } finally {
            partBuffers.release();
        }
    }
}
