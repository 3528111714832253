package com.dinvale.modelpool.artifact.store;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.artifact.SendWindow;
import com.dinvale.modelpool.transport.*;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** One bundled artifact store: one HTTP port for artifacts, the other stores, health and metrics. */
public final class StoreNode implements RunningNode {
    private static final int MAX_CONNECTIONS = 16_384;

    private final StoreDirectory directory;
    private final StoreGroup group;
    private final NodeLoop loop;
    private final Transport.Listener listener;
    private final List<BackgroundTask> tasks = new ArrayList<>();

    public StoreNode(NodeSettings node, StoreSettings settings) {
        SecretFiles.readToken(settings.tokenFile());
        List<StoreClient> peers = openPeers(node, settings);
        try {
            directory = new StoreDirectory(node.dataDirectory());
        } catch (IOException e) {
            throw new OperationFailedException(
                    "cannot open data directory " + node.dataDirectory() + ": " + ErrorMessages.describeError(e), e);
        }
        LocalStore local = new LocalStore(node.id(), directory, new ClusterRegistry(node.dataDirectory()));
        group = new StoreGroup(local, peers);
        Refiller refiller = new Refiller(local, peers);
        Scrubber scrubber = new Scrubber(directory);
        StoreRoutes routes = new StoreRoutes(local, group, scrubber, node, settings, refiller::bindMeters);
        loop = new NodeLoop("store");
        listener = new Transport(loop, node.security())
                .listen(
                        node.getListenAddress(node.httpPort()),
                        TlsCredentials.Usage.HTTP_SERVER,
                        MAX_CONNECTIONS,
                        channel -> {
                            if (settings.pacingEnabled()) {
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
        tasks.add(new BackgroundTask("store-scrub", scrubber));
        if (!peers.isEmpty()) {
            tasks.add(new BackgroundTask("store-refill", refiller));
        }
    }

    private static List<StoreClient> openPeers(NodeSettings node, StoreSettings settings) {
        return settings.peers().entrySet().stream()
                .filter(peer -> !peer.getKey().equals(node.id()))
                .map(peer ->
                        StoreClient.openAsPeer(peer.getKey(), peer.getValue(), node.security(), settings.tokenFile()))
                .toList();
    }

    public int getPort() {
        return listener.getPort();
    }

    @Override
    public void drainAndStop() {
        loop.close();
        tasks.forEach(BackgroundTask::close);
        group.close();
        try {
            directory.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
