package com.dinvale.modelpool.artifact.store;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.Transport;
import io.netty.channel.Channel;
import java.net.URI;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** How a worker reads a store: every kind serves an artifact and its manifest over HTTP, with ranges. */
public interface StoreEndpoint {
    static StoreEndpoint createBundled(URI url, Transport transport) {
        boolean tls = url.getScheme().equals("https");
        if (tls && transport.getSecurity().getCredentials() == null) {
            throw new InvalidInputException("--store " + url + " uses TLS, so the worker needs --tls-dir");
        }
        return new Bundled(url, tls ? transport : new Transport(transport.getLoop(), Security.LOOPBACK));
    }

    static Address getAddress(URI url) {
        int defaultPort = url.getScheme().equals("https") ? 443 : 80;
        return Address.parseAddress(url.getHost() + ":" + (url.getPort() < 0 ? defaultPort : url.getPort()));
    }

    URI getContentUrl(String digest);

    URI getManifestUrl(String digest);

    /** Returns how many connections one fetch needs to fill a link. */
    int getConnectionCount();

    /** Returns how many bytes one request for a large artifact should ask for, so that its latency costs little. */
    int getRangeBytes();

    CompletableFuture<Channel> connect(URI url, Consumer<Channel> initializer);

    /** The bundled store. */
    record Bundled(URI storeUrl, Transport transport) implements StoreEndpoint {
        @Override
        public URI getContentUrl(String digest) {
            return storeUrl.resolve(StoreRoutes.ARTIFACTS_PATH + "/" + digest);
        }

        @Override
        public URI getManifestUrl(String digest) {
            return URI.create(getContentUrl(digest) + "/manifest");
        }

        @Override
        public int getConnectionCount() {
            return 4;
        }

        @Override
        public int getRangeBytes() {
            return 1 << 20;
        }

        @Override
        public CompletableFuture<Channel> connect(URI url, Consumer<Channel> initializer) {
            return transport.connect(getAddress(url), initializer);
        }
    }
}
