package com.dinvale.modelpool.artifact.store;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.RetainedArtifacts;
import com.dinvale.modelpool.artifact.StoreGrant;
import com.dinvale.modelpool.core.transfer.BandwidthCap;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.http.HttpCall;
import com.dinvale.modelpool.transport.http.HttpReply;
import com.dinvale.modelpool.transport.http.NodeEndpoints;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** What the store's connections share: access control, the bandwidth cap, and the routes without a streamed body. */
public final class StoreRoutes {
    private static final int MAX_SLICE_BYTES = 1 << 20;
    public static final String ARTIFACTS_PATH = "/v1/artifacts";
    static final String GRANTS_PATH = "/v1/grants";
    static final String CLUSTERS_PATH = "/v1/clusters";
    /** As many as fit the request line. */
    static final int MAX_RETAIN_DIGESTS = 400;

    static final int MAX_REQUEST_LINE_BYTES = 32 << 10;
    static final String BINARY = "application/octet-stream";

    private final StoreDirectory directory;
    private final Security security;
    private final Path tokenFile;
    private final BandwidthCap cap;
    private final NodeEndpoints endpoints;
    private final Map<String, LongAdder> sentBytes = new ConcurrentHashMap<>();

    StoreRoutes(StoreDirectory directory, Security security, Path tokenFile, long bytesPerSecond) {
        this.directory = directory;
        this.security = security;
        this.tokenFile = tokenFile;
        cap = new BandwidthCap(bytesPerSecond, System.nanoTime());
        endpoints = new NodeEndpoints(security, () -> true, this::bindMeters);
    }

    private void bindMeters(MeterRegistry registry) {
        String name = "modelpool.store.sent.bytes";
        try {
            // A counter starts at 0 before its first read, or rate() would miss that burst.
            directory.listArtifacts().forEach(artifact -> getSentCounter(artifact.digest()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        sentBytes.forEach((digest, count) -> {
            if (registry.find(name).tag("digest", digest).meter() == null) {
                FunctionCounter.builder(name, count, LongAdder::sum)
                        .description("Artifact content that the store has sent")
                        .tag("digest", digest)
                        .register(registry);
            }
        });
    }

    StoreDirectory getDirectory() {
        return directory;
    }

    int getSliceBytes() {
        return cap.getTurnBytes(MAX_SLICE_BYTES);
    }

    synchronized long reserveBytes(long byteCount) {
        return cap.reserveBytes(byteCount, System.nanoTime());
    }

    LongAdder getSentCounter(String digest) {
        return sentBytes.computeIfAbsent(digest, unused -> new LongAdder());
    }

    /** Returns the refusal if the caller may not make this call. The token file is read each time, so it can be rotated. */
    @Nullable
    FullHttpResponse checkAccess(HttpCall call) {
        StoreGrant.Access required = switch (call.method().name()) {
            case "PUT" -> StoreGrant.Access.WRITE;
            case "DELETE" -> StoreGrant.Access.DELETE;
            default -> StoreGrant.Access.READ;
        };
        boolean node =
                security.getCredentials() == null || (call.peerRole() != null && call.peerRole() != NodeRole.MONITOR);
        boolean issuance = call.uri().path().equals(GRANTS_PATH);
        if (!issuance && (!call.uri().path().startsWith("/v1/") || (node && required == StoreGrant.Access.READ))) {
            return null;
        }
        String[] header = call.headers().get(HttpHeaderNames.AUTHORIZATION, "").split(" +", 2);
        String credential = header.length == 2 && header[0].equalsIgnoreCase("Bearer") ? header[1] : "";
        String rootToken = SecretFiles.readToken(tokenFile);
        // A grant that could obtain another would outlive the revocation of its holder's token.
        StoreGrant grant = issuance ? null : StoreGrant.parseCredential(credential, rootToken);
        if (grant != null && grant.allowsAccess(required, Instant.now())) {
            return null;
        }
        boolean root = MessageDigest.isEqual(
                credential.getBytes(StandardCharsets.UTF_8), rootToken.getBytes(StandardCharsets.UTF_8));
        if (required == StoreGrant.Access.DELETE) {
            return HttpReply.createError(
                    root ? 409 : 401,
                    "only the leading controller deletes artifacts, because one may be approved; use 'modelpool artifacts gc'");
        }
        return root
                ? null
                : HttpReply.createError(
                        401,
                        call.method() + " needs the store's admin token"
                                + (issuance
                                        ? ""
                                        : required == StoreGrant.Access.WRITE
                                                ? " or a grant to write"
                                                : ", a grant or a node's certificate"));
    }

    private FullHttpResponse issueGrant(HttpCall call) {
        StoreGrant grant = new StoreGrant(
                StoreGrant.Access.valueOf(getParameter(call, "access").toUpperCase(Locale.ROOT)),
                Instant.now().plus(StoreGrant.LIFETIME).getEpochSecond());
        return HttpReply.createResponse(
                200,
                "text/plain",
                grant.formatCredential(SecretFiles.readToken(tokenFile)).getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the digest in a path that is exactly that of an artifact's content. */
    static @Nullable String findContentDigest(HttpCall call) {
        List<String> segments = splitPath(call);
        return segments.size() == 1 ? Digests.parseDigest(segments.getFirst()) : null;
    }

    private static List<String> splitPath(HttpCall call) {
        String path = call.uri().path();
        return path.startsWith(ARTIFACTS_PATH + "/")
                ? List.of(path.substring(ARTIFACTS_PATH.length() + 1).split("/", -1))
                : List.of();
    }

    FullHttpResponse handleCall(HttpCall call) throws IOException {
        List<String> segments = splitPath(call);
        if (call.method().equals(HttpMethod.GET) && call.uri().path().equals(ARTIFACTS_PATH)) {
            return HttpReply.createJson(200, JsonMapper.shared().writeValueAsString(directory.listArtifacts()));
        }
        if (call.method().equals(HttpMethod.POST) && call.uri().path().equals(ARTIFACTS_PATH)) {
            return retainArtifacts(getParameter(call, "retain").split(",", -1));
        }
        if (call.method().equals(HttpMethod.POST) && call.uri().path().equals(GRANTS_PATH)) {
            return issueGrant(call);
        }
        if (call.method().equals(HttpMethod.GET) && call.uri().path().equals(CLUSTERS_PATH)) {
            return HttpReply.createJson(200, JsonMapper.shared().writeValueAsString(directory.listClusters()));
        }
        if (call.method().equals(HttpMethod.POST) && call.uri().path().equals(CLUSTERS_PATH)) {
            directory.registerCluster(getParameter(call, "id"));
            return HttpReply.createJson(200, "{}");
        }
        if (segments.isEmpty()) {
            return endpoints.handleCall(call).join();
        }
        String digest = Digests.parseDigest(segments.getFirst());
        return switch (call.method() + " " + String.join("/", segments.subList(1, segments.size()))) {
            case "GET manifest" -> HttpReply.createResponse(200, BINARY, directory.readManifest(digest));

            case "DELETE " -> deleteArtifact(digest, call);
            default -> endpoints.handleCall(call).join();
        };
    }

    private static String getParameter(HttpCall call, String name) {
        return String.join(",", call.uri().parameters().getOrDefault(name, List.of()));
    }

    private FullHttpResponse retainArtifacts(String[] digests) throws IOException {
        RetainedArtifacts.Builder reply = RetainedArtifacts.newBuilder();
        for (String text : digests) {
            String digest = Digests.parseDigest(text);
            try {
                reply.addArtifacts(directory.retainArtifact(digest));
            } catch (NoSuchFileException e) {
                // An absent artifact is left out of the reply.
            } catch (OperationFailedException e) {
                throw new IOException(digest + " is damaged and must be pushed again: " + e.getMessage(), e);
            }
        }
        // After all resets, so that they share one commit of the file system's journal.
        for (ApprovedArtifact artifact : reply.getArtifactsList()) {
            directory.syncIdleTime(artifact.getDigest());
        }
        return HttpReply.createResponse(200, BINARY, reply.build().toByteArray());
    }

    private FullHttpResponse deleteArtifact(String digest, HttpCall call) throws IOException {
        String seconds = getParameter(call, "min_idle_seconds");
        if (!seconds.matches("\\d{1,18}")) {
            throw new InvalidInputException("min_idle_seconds '" + seconds + "' is not a number of seconds");
        }
        return directory.deleteArtifact(digest, Long.parseLong(seconds))
                ? HttpReply.createJson(200, "{}")
                : HttpReply.createError(409, digest + " is absent, or was pushed or approved within " + seconds + " s");
    }
}
