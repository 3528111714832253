package com.dinvale.modelpool.artifact.s3;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.artifact.StoreLocation;
import com.dinvale.modelpool.artifact.store.StoreEndpoint;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.Transport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/** Reads an S3 bucket through presigned URLs, so that a worker needs no further threads for it. */
public final class S3Endpoint implements StoreEndpoint {
    private static final Duration URL_VALIDITY = Duration.ofHours(12);

    private final S3Layout layout;
    private final S3Presigner presigner;
    private final Transport transport;
    private final @Nullable SslContext tls;
    private final @Nullable ProxyConfiguration proxy;

    S3Endpoint(StoreLocation location, NodeLoop loop, Map<String, String> environment) throws SSLException {
        proxy = S3Proxy.findConfiguration(location, environment)
                .filter(found -> found.host() != null)
                .orElse(null);
        URI endpoint = location.s3Endpoint();
        layout = new S3Layout(location);
        presigner = S3Presigner.builder()
                .region(Region.of(location.s3Region()))
                .credentialsProvider(new S3Credentials(location.s3CredentialsFile()))
                .endpointOverride(endpoint)
                .serviceConfiguration(S3Configuration.builder()
                        .pathStyleAccessEnabled(endpoint != null)
                        .checksumValidationEnabled(false)
                        .build())
                .build();
        // The server is not a node: it gets no node certificate, and is checked against the JVM's authorities.
        transport = new Transport(loop, Security.LOOPBACK);
        tls = endpoint != null && endpoint.getScheme().equals("http")
                ? null
                : SslContextBuilder.forClient()
                        .endpointIdentificationAlgorithm("HTTPS")
                        .build();
    }

    /** Returns the interface, so that verifying a caller does not load this class or the SDK. */
    public static StoreEndpoint create(StoreLocation location, NodeLoop loop) {
        try {
            return new S3Endpoint(location, loop, System.getenv());
        } catch (SSLException e) {
            throw new OperationFailedException(
                    "cannot set up TLS for " + location.getBucketUrl() + ": " + ErrorMessages.describeError(e), e);
        }
    }

    @Override
    public URI getContentUrl(String digest) {
        return presignKey(layout.getKey(digest, ""));
    }

    @Override
    public URI getManifestUrl(String digest) {
        return presignKey(layout.getKey(digest, S3Layout.MANIFEST));
    }

    private URI presignKey(String key) {
        return presigner
                .presignGetObject(request -> request.signatureDuration(URL_VALIDITY)
                        .getObjectRequest(
                                object -> object.bucket(layout.bucket()).key(key)))
                .httpRequest()
                .getUri();
    }

    @Override
    public int getConnectionCount() {
        return 8;
    }

    @Override
    public int getRangeBytes() {
        return 8 << 20;
    }

    @Override
    public CompletableFuture<Channel> connect(URI url, Consumer<Channel> initializer) {
        Address address = StoreEndpoint.getAddress(url);
        return transport.connect(proxy == null ? address : new Address(proxy.host(), proxy.port()), channel -> {
            if (proxy != null) {
                channel.pipeline().addLast(new TunnelConnector(proxy, address));
            }
            if (tls != null) {
                channel.pipeline().addLast(tls.newHandler(channel.alloc(), address.host(), address.port()));
            }
            initializer.accept(channel);
        });
    }

    /** Makes the connection to the proxy, whose address the transport has resolved, a tunnel to {@code destination}. */
    private static final class TunnelConnector extends ChannelOutboundHandlerAdapter {
        private final ProxyConfiguration proxy;
        private final Address destination;

        TunnelConnector(ProxyConfiguration proxy, Address destination) {
            this.proxy = proxy;
            this.destination = destination;
        }

        @Override
        public void connect(
                ChannelHandlerContext context,
                SocketAddress proxyAddress,
                SocketAddress localAddress,
                ChannelPromise promise) {
            HttpProxyHandler tunnel = proxy.username() == null
                    ? new HttpProxyHandler(proxyAddress)
                    : new HttpProxyHandler(proxyAddress, proxy.username(), proxy.password());
            context.pipeline().addFirst(tunnel);
            context.connect(
                    InetSocketAddress.createUnresolved(destination.host(), destination.port()), localAddress, promise);
        }
    }
}
