package com.dinvale.modelpool.artifact.store;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.artifact.SendWindow;
import com.dinvale.modelpool.transport.*;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** The bundled artifact store: one HTTP port for artifacts, health and metrics. */
public final class StoreNode implements RunningNode {
    private static final int MAX_CONNECTIONS = 16_384;

    private final StoreDirectory directory;
    private final NodeLoop loop = new NodeLoop("store");
    private final Transport.Listener listener;

    /** {@code bytesPerSecond} caps the content that all connections together are sent; 0 means no limit. */
    public StoreNode(NodeSettings settings, Path tokenFile, long bytesPerSecond, boolean pacingEnabled) {
        SecretFiles.readToken(tokenFile);
        try {
            directory = new StoreDirectory(settings.dataDirectory());
        } catch (IOException e) {
            throw new OperationFailedException("cannot open data directory " + settings.dataDirectory() + ": " + e, e);
        }
        StoreRoutes routes = new StoreRoutes(directory, settings.security(), tokenFile, bytesPerSecond);
        listener = new Transport(loop, settings.security())
                .listen(
                        settings.getListenAddress(settings.httpPort()),
                        TlsCredentials.Usage.HTTP_SERVER,
                        MAX_CONNECTIONS,
                        channel -> {
                            if (pacingEnabled) {
                                SendWindow.limitChannel(channel);
                            }
                            channel.pipeline()
                                    .addLast(
                                            new HttpRequestDecoder(new HttpDecoderConfig()
                                                    .setMaxChunkSize(1 << 20)
                                                    .setMaxInitialLineLength(StoreRoutes.MAX_REQUEST_LINE_BYTES)),
                                            new HttpResponseEncoder(),
                                            new StoreConnection(routes, channel));
                        });
    }

    public int getPort() {
        return listener.getPort();
    }

    @Override
    public void drainAndStop() {
        loop.close();
        try {
            directory.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
