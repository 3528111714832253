package com.dinvale.modelpool.artifact.store;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.artifact.ChunkManifest;
import com.dinvale.modelpool.artifact.StoreGrant;
import com.dinvale.modelpool.core.transfer.BandwidthCap;
import com.dinvale.modelpool.transport.NodeSettings;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.http.HttpCall;
import com.dinvale.modelpool.transport.http.HttpReply;
import com.dinvale.modelpool.transport.http.NodeEndpoints;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** What the store's connections share: access control, the bandwidth cap, and the routes without a streamed body. */
public final class StoreRoutes {
    private static final int MAX_SLICE_BYTES = 1 << 20;
    public static final String ARTIFACTS_PATH = "/v1/artifacts";
    static final String FORMATS_PATH = "/v1/formats";
    static final String GRANTS_PATH = "/v1/grants";
    static final String CLUSTERS_PATH = "/v1/clusters";
    static final String DISK_PROBE_PATH = "/v2/health/disk";
    /** As many as fit the request line. */
    static final int MAX_RETAIN_DIGESTS = 400;

    static final int MAX_REQUEST_LINE_BYTES = 32 << 10;
    static final String BINARY = "application/octet-stream";

    /** Limits a call to the disk of the store with this id, which refuses it if it has another. Stores add it. */
    static final String STORE_PARAMETER = "store";
    /** On the reply with a manifest. Its value is URL-encoded. */
    public static final String ZONE_HEADER = "modelpool-zone";

    /** Further artifacts share the series {@link #OTHER_DIGESTS}, which bounds the size of the metrics. */
    private static final int MAX_DIGEST_SERIES = 20_000;

    private static final String OTHER_DIGESTS = "(other)";

    private final LocalStore local;
    private final StoreGroup group;
    private final Scrubber scrubber;
    private final DiskProbe diskProbe;
    private final Security security;
    private final Path tokenFile;
    private final String encodedZone;
    private final BandwidthCap cap;
    private final NodeEndpoints endpoints;
    private final Map<String, LongAdder> sentBytes = new ConcurrentHashMap<>();

    StoreRoutes(
            LocalStore local,
            StoreGroup group,
            Scrubber scrubber,
            NodeSettings node,
            StoreSettings settings,
            MeterBinder refillMeters) {
        this.local = local;
        this.group = group;
        this.scrubber = scrubber;
        diskProbe = new DiskProbe(node.dataDirectory());
        security = node.security();
        tokenFile = settings.tokenFile();
        encodedZone = URLEncoder.encode(node.zone(), StandardCharsets.UTF_8);
        cap = new BandwidthCap(settings.bytesPerSecond(), System.nanoTime());
        endpoints = new NodeEndpoints(security, () -> true, registry -> {
            bindMeters(registry);
            refillMeters.bindTo(registry);
        });
    }

    private void bindMeters(MeterRegistry registry) {
        String name = "modelpool.store.sent.bytes";
        try {
            // A counter starts at 0 before its first read, or rate() would miss that burst.
            if (sentBytes.size() < MAX_DIGEST_SERIES / 2) {
                getDirectory().listDigests().stream()
                        .limit(MAX_DIGEST_SERIES / 2)
                        .forEach(this::getSentCounter);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        sentBytes.forEach((digest, count) -> {
            FunctionCounter.builder(name, count, LongAdder::sum)
                    .description("Artifact content that the store has sent")
                    .tag("digest", digest)
                    .register(registry);
        });
    }

    StoreDirectory getDirectory() {
        return local.directory();
    }

    int getSliceBytes() {
        return cap.getTurnBytes(MAX_SLICE_BYTES);
    }

    synchronized long reserveBytes(long byteCount) {
        return cap.reserveBytes(byteCount, System.nanoTime());
    }

    LongAdder getSentCounter(String digest) {
        return sentBytes.computeIfAbsent(
                sentBytes.size() < MAX_DIGEST_SERIES || sentBytes.containsKey(digest) ? digest : OTHER_DIGESTS,
                unused -> new LongAdder());
    }

    /** Returns the refusal if the caller may not make this call. The token file is read each time, so it can be rotated. */
    @Nullable
    FullHttpResponse checkAccess(HttpCall call) {
        StoreGrant.Access required = switch (call.method().name()) {
            case "PUT" -> StoreGrant.Access.UPLOAD;
            case "DELETE" -> StoreGrant.Access.DELETE;
            default -> StoreGrant.Access.READ;
        };
        String storeId = getParameter(call, STORE_PARAMETER);
        if (!storeId.isEmpty() && !storeId.equals(local.id())) {
            // Otherwise one store could count twice towards a majority.
            return HttpReply.createError(
                    421, "this store has --id " + local.id() + ", but --store-peers gives its address for " + storeId);
        }
        boolean node =
                security.getCredentials() == null || (call.peerRole() != null && call.peerRole() != NodeRole.MONITOR);
        boolean issuance = call.uri().path().equals(GRANTS_PATH);
        if (!issuance && (!call.uri().path().startsWith("/v1/") || (node && required == StoreGrant.Access.READ))) {
            return null;
        }
        String credential = getCredential(call);
        String rootToken = SecretFiles.readToken(tokenFile);
        // A grant that could obtain another would outlive the revocation of its holder's token.
        StoreGrant grant = issuance ? null : StoreGrant.parseCredential(credential, rootToken, local.id());
        boolean lookup =
                call.method().equals(HttpMethod.POST) && call.uri().path().equals(ARTIFACTS_PATH);
        if (grant != null
                && (grant.allowsAccess(required, Instant.now())
                        || (lookup && grant.allowsAccess(StoreGrant.Access.UPLOAD, Instant.now())))) {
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
                                        : required == StoreGrant.Access.UPLOAD
                                                ? " or a grant to write"
                                                : ", a grant or a node's certificate"));
    }

    private static String getCredential(HttpCall call) {
        String[] header = call.headers().get(HttpHeaderNames.AUTHORIZATION, "").split(" +", 2);
        return header.length == 2 && header[0].equalsIgnoreCase("Bearer") ? header[1] : "";
    }

    private static boolean isLocalCall(HttpCall call) {
        return !getParameter(call, STORE_PARAMETER).isEmpty();
    }

    /** Returns the reply to an upload that this store has committed, once enough stores have the artifact. */
    FullHttpResponse finishPush(HttpCall call, ChunkManifest manifest) throws IOException {
        if (!isLocalCall(call)) {
            group.replicateArtifact(manifest.getArtifact());
        }
        return HttpReply.createResponse(200, BINARY, manifest.copyEncoded());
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
        StoreOperations stores = isLocalCall(call) ? local : group;
        List<String> segments = splitPath(call);
        if (segments.isEmpty()) {
            return switch (call.method() + " " + call.uri().path()) {
                case "GET " + ARTIFACTS_PATH -> listArtifacts(stores, call);
                case "POST " + ARTIFACTS_PATH -> retainArtifacts(stores, call);
                case "GET " + FORMATS_PATH -> createJson(stores.inspectArtifacts(parseDigests(call, "digests")));
                case "POST " + GRANTS_PATH -> issueGrant(stores, call);
                case "GET " + DISK_PROBE_PATH ->
                    diskProbe.probeDisk(StoreHttpClient.PROBE_TIMEOUT)
                            ? createJson(Map.of())
                            : HttpReply.createError(503, "the disk has not completed a write");
                case "GET " + CLUSTERS_PATH -> createJson(stores.listClusters());
                case "POST " + CLUSTERS_PATH -> registerCluster(stores, call);
                default -> endpoints.handleCall(call).join();
            };
        }
        String digest = Digests.parseDigest(segments.getFirst());
        return switch (call.method() + " " + String.join("/", segments.subList(1, segments.size()))) {
            case "GET manifest" -> readManifest(digest);
            case "POST check" -> {
                scrubber.reportDamage(digest);
                yield createJson(Map.of());
            }
            case "DELETE " -> deleteArtifact(stores, digest, call);
            default -> endpoints.handleCall(call).join();
        };
    }

    private static String getParameter(HttpCall call, String name) {
        return String.join(",", call.uri().parameters().getOrDefault(name, List.of()));
    }

    private static FullHttpResponse createJson(Object value) {
        return HttpReply.createJson(200, JsonMapper.shared().writeValueAsString(value));
    }

    private FullHttpResponse readManifest(String digest) throws IOException {
        FullHttpResponse response = HttpReply.createResponse(
                200, BINARY, Files.readAllBytes(getDirectory().getManifestFile(digest)));
        response.headers().set(ZONE_HEADER, encodedZone);
        return response;
    }

    private static FullHttpResponse listArtifacts(StoreOperations stores, HttpCall call) throws IOException {
        String digest = getParameter(call, "digest");
        return createJson(stores.listArtifacts(digest.isEmpty() ? null : Digests.parseDigest(digest)));
    }

    private static FullHttpResponse retainArtifacts(StoreOperations stores, HttpCall call) throws IOException {
        return HttpReply.createResponse(
                200,
                BINARY,
                stores.retainArtifacts(parseDigests(call, "retain")).toByteArray());
    }

    private static List<String> parseDigests(HttpCall call, String parameter) {
        return Stream.of(getParameter(call, parameter).split(",", -1))
                .map(Digests::parseDigest)
                .toList();
    }

    private FullHttpResponse issueGrant(StoreOperations stores, HttpCall call) throws IOException {
        StoreGrant.Access access =
                StoreGrant.Access.valueOf(getParameter(call, "access").toUpperCase(Locale.ROOT));
        String grant =
                stores.requestGrant(SecretFiles.readToken(tokenFile), access).orElseThrow();
        return HttpReply.createResponse(200, "text/plain", grant.getBytes(StandardCharsets.UTF_8));
    }

    private static FullHttpResponse registerCluster(StoreOperations stores, HttpCall call) throws IOException {
        String id = getParameter(call, "id");
        if (!ModelSchema.NAME.matcher(id).matches()) {
            throw new InvalidInputException("id is '" + id + "'; expected " + ModelSchema.NAME_RULE);
        }
        stores.registerCluster(id);
        return createJson(Map.of());
    }

    private static FullHttpResponse deleteArtifact(StoreOperations stores, String digest, HttpCall call)
            throws IOException {
        String seconds = getParameter(call, "min_idle_seconds");
        if (!seconds.matches("\\d{1,18}")) {
            throw new InvalidInputException("min_idle_seconds '" + seconds + "' is not a number of seconds");
        }
        return stores.deleteArtifact(digest, Duration.ofSeconds(Long.parseLong(seconds)), getCredential(call))
                ? createJson(Map.of())
                : HttpReply.createError(409, digest + " is absent, or was pushed or approved within " + seconds + " s");
    }
}
