package com.dinvale.modelpool.controller;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;
import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.SESSIONS;

import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.artifact.ArtifactStore;
import com.dinvale.modelpool.artifact.store.StoreClient;
import com.dinvale.modelpool.controller.admin.AdminServer;
import com.dinvale.modelpool.controller.admin.ArtifactLookup;
import com.dinvale.modelpool.controller.admin.Commands;
import com.dinvale.modelpool.controller.admin.CredentialRoutes;
import com.dinvale.modelpool.controller.admin.LeaderEndpoint;
import com.dinvale.modelpool.controller.admin.LeaderForwarder;
import com.dinvale.modelpool.controller.admin.MemberRoutes;
import com.dinvale.modelpool.controller.admin.PoolRoutes;
import com.dinvale.modelpool.controller.admin.RestoreRoute;
import com.dinvale.modelpool.controller.admin.RootToken;
import com.dinvale.modelpool.controller.admin.RouteTable;
import com.dinvale.modelpool.controller.admin.StoreAccessRoutes;
import com.dinvale.modelpool.controller.admin.WriteMode;
import com.dinvale.modelpool.controller.console.ConsoleAssets;
import com.dinvale.modelpool.controller.console.HistoryService;
import com.dinvale.modelpool.controller.fence.FenceService;
import com.dinvale.modelpool.controller.placement.PlacementMetrics;
import com.dinvale.modelpool.controller.placement.PlacementService;
import com.dinvale.modelpool.controller.raft.EpochOperations;
import com.dinvale.modelpool.controller.raft.MemberSupervisor;
import com.dinvale.modelpool.controller.raft.PeerNetwork;
import com.dinvale.modelpool.controller.raft.PeerRequestHandler;
import com.dinvale.modelpool.controller.raft.RaftMember;
import com.dinvale.modelpool.controller.store.StoreMaintenance;
import com.dinvale.modelpool.controller.usage.UsageService;
import com.dinvale.modelpool.controller.usage.UsageStore;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.NodeSettings;
import com.dinvale.modelpool.transport.RunningNode;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.http.HttpServer;
import com.dinvale.modelpool.transport.http.NodeEndpoints;
import com.dinvale.modelpool.transport.link.Link;
import com.dinvale.modelpool.transport.link.LinkProtocol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A controller: a Raft member with the admin API that, while it leads, also runs the services of its term. */
public final class ControllerNode implements RunningNode {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerNode.class);

    private final String id;
    private final NodeLoop loop = new NodeLoop("controller");
    private final LinkThread linkThread = new LinkThread(loop);

    /** Keeps the copying and encryption of large bodies away from the planner and the leases. */
    private final NodeLoop httpLoop = new NodeLoop("admin");
    /** For parsing and for calls that block; the limit on HTTP connections bounds its tasks. */
    private final Executor adminExecutor = Executors.newVirtualThreadPerTaskExecutor();

    private final PeerNetwork network;
    private final UsageStore usageStore;
    private final MemberSupervisor supervisor;
    private final EpochOperations epochs;
    private final MemberRoutes memberRoutes;
    private final ArtifactLookup artifacts;
    private final ControllerSettings settings;
    private final PolicyCollector policyCollector = new PolicyCollector(loop);
    private final NodeObserver nodeObserver = new NodeObserver(loop);
    private final ControllerMetrics metrics;
    private final PlacementMetrics placementMetrics = new PlacementMetrics();
    private volatile @Nullable LeaderTerm term;

    /** Returns once the controller listens on its three ports. */
    public ControllerNode(ControllerSettings settings) {
        this.settings = settings;
        NodeSettings node = settings.node();
        id = node.id();
        RootToken rootToken = new RootToken(settings.adminTokenFile());
        network = new PeerNetwork(node.security());
        MemberStatus identity = MemberStatus.newBuilder()
                .setId(id)
                .setZone(node.zone())
                .setPoolSchemaVersion(ModelSchema.VERSION)
                .setLinkAddress(node.getAdvertisedAddress(settings.linkPort()).toString())
                .setHttpAddress(node.getAdvertisedAddress(node.httpPort()).toString())
                .build();
        supervisor = new MemberSupervisor(identity, node.dataDirectory(), settings.peers(), network, nodeObserver);
        usageStore = new UsageStore(id, node.dataDirectory(), network);
        artifacts = new ArtifactLookup(
                this::findArtifacts,
                digests ->
                        settings.store() == null ? Map.of() : settings.store().inspectArtifacts(digests),
                adminExecutor);
        epochs = new EpochOperations(supervisor);
        memberRoutes = new MemberRoutes(epochs, loop, adminExecutor);

        metrics = new ControllerMetrics(supervisor, () -> term);

        LeaderEndpoint leaderEndpoint = new LeaderEndpoint(loop, adminExecutor, this::findLeader);
        NodeEndpoints endpoints = new NodeEndpoints(
                node.security(), () -> supervisor.getNotReadyCause().isEmpty() && usageStore.isCaughtUp(), registry -> {
                    metrics.bindTo(registry);
                    placementMetrics.bindTo(registry);
                });
        LeaderForwarder forwarder = new LeaderForwarder(id, supervisor, network, leaderEndpoint);
        RouteTable localRoutes = memberRoutes.createLocalRoutes();
        new RestoreRoute(epochs, () -> loop.callAndWait(policyCollector::collectPolicies), artifacts, forwarder)
                .registerRoute(localRoutes);
        AdminServer adminServer = new AdminServer(
                rootToken,
                new ConsoleAssets(endpoints),
                localRoutes,
                forwarder,
                supervisor,
                adminExecutor,
                metrics::recordAdminCall);
        PeerRequestHandler peerHandler = new PeerRequestHandler(supervisor);
        Transport transport = new Transport(linkThread.getIoLoop(), node.security());
        network.listen(node.getListenAddress(settings.raftPort()), request -> switch (request.getKind()) {
            case FORWARD_CALL -> leaderEndpoint.handleForwarded(request.getBody());
            case GET_USAGE, STORE_USAGE -> usageStore.handleRequest(request);
            default -> peerHandler.handleRequest(request);
        });
        Transport.Listener linkListener = LinkProtocol.createControl()
                .listen(
                        transport,
                        node.getListenAddress(settings.linkPort()),
                        () -> NodeLink.createListener(
                                linkThread,
                                link -> new NodeConnection(
                                        link, loop, this::handleHello, supervisor::listLinkAddresses)));
        transport.moveToHandshakeLoop(linkListener);
        HttpServer.listen(
                new Transport(httpLoop, node.security()),
                node.getListenAddress(node.httpPort()),
                Link.MAX_STATE_BYTES - (1 << 20),
                adminServer);
        loop.execute(() -> {
            loop.scheduleRepeating(RAFT.leadershipCheckPeriod().toNanos(), this::checkLeadership);
            loop.scheduleRepeating(RAFT.leadershipCheckPeriod().toNanos(), () -> {
                RaftMember member = supervisor.findMember();
                if (member != null && !usageStore.isCaughtUp()) {
                    usageStore.catchUp(member.getLeaderId());
                }
            });
            loop.scheduleRepeating(SESSIONS.tickPeriod().toNanos(), () -> {
                nodeObserver.onTick();
                LeaderTerm current = term;
                if (current != null) {
                    current.getSessions().onTick();
                }
            });
        });
        supervisor.start();
    }

    /** Ends and begins terms to match the Raft server, and returns the current one. */
    private @Nullable LeaderTerm checkLeadership() {
        LeaderTerm current = term;
        if (current != null && current.isLeading()) {
            current.refreshState();
            return current;
        }
        if (current != null) {
            LOG.info("no longer the leader of term {}", current.getTerm());
            term = null;
            current.endTerm(supervisor.getLeaderLinkAddress());
        }
        RaftMember member = supervisor.findMember();
        long raftTerm = member == null ? 0 : member.getLeadingTerm();
        if (member != null && raftTerm != 0) {
            term = beginTerm(member, raftTerm);
        }
        return term;
    }

    private LeaderTerm beginTerm(RaftMember member, long raftTerm) {
        LeaderTerm next = new LeaderTerm(
                id,
                settings.node().getAdvertisedAddress(settings.linkPort()).toString(),
                member,
                raftTerm,
                loop,
                metrics);
        LOG.info(
                "leading term {} at revision {}",
                next.getTerm(),
                next.getPolicy().getRevision());
        metrics.recordTermStart();
        PlacementService placement = new PlacementService(next, next, placementMetrics, linkThread::getLagNanos);
        HistoryService history = new HistoryService(next, placement, loop);
        UsageService usage = new UsageService(next, member.getGroup(), usageStore, loop);
        ArtifactStore store = settings.store();
        next.startServices(
                new FenceService(next),
                store == null
                        ? List.of(placement, history, usage, placement.createLogService())
                        : List.of(
                                placement,
                                history,
                                usage,
                                placement.createLogService(),
                                new StoreMaintenance(
                                        store,
                                        member.getRegistrationId(),
                                        settings.adminTokenFile(),
                                        next,
                                        placement::listHolders,
                                        loop,
                                        adminExecutor)));
        Supplier<Map<String, Integer>> memberPoller = () -> {
            Map<String, Integer> versions = new HashMap<>(placement.getGatewaySchemaVersions());
            epochs.pollStatuses().forEach((id, status) -> versions.merge(id, status.getPoolSchemaVersion(), Math::min));
            return versions;
        };
        PoolRoutes poolRoutes = new PoolRoutes(
                next, artifacts, placement::checkReserves, memberPoller, loop, loop::getNanos, adminExecutor);
        poolRoutes.registerRoutes(next.getRoutes());
        poolRoutes.warmUp();
        StoreAccessRoutes storeRoutes = new StoreAccessRoutes(
                settings.storeLocation(),
                member.getRegistrationId(),
                store instanceof StoreClient bundledStore ? bundledStore : null,
                settings.adminTokenFile(),
                next,
                loop,
                adminExecutor);
        CredentialRoutes credentialRoutes = new CredentialRoutes(next, storeRoutes, memberPoller, loop, adminExecutor);
        credentialRoutes.registerRoutes(next.getRoutes());
        credentialRoutes.publishTokenIds();
        next.commitChange(Author.SYSTEM, WriteMode.BACKGROUND, Commands::createRevocationListing);
        storeRoutes.registerRoutes(next.getRoutes());
        memberRoutes.registerLeaderRoutes(next.getRoutes(), next, member.getGroup(), usage);
        return next;
    }

    /** Registers the cluster first, so that no other cluster's collection deletes what this one then approves. Blocks. */
    private Map<String, ApprovedArtifact> findArtifacts(List<String> digests) {
        RaftMember member = supervisor.findMember();
        if (member != null && settings.store() != null) {
            settings.store().registerCluster(member.getRegistrationId());
        }
        return settings.artifactFinder().apply(digests);
    }

    private LeaderEndpoint.@Nullable Leader findLeader() {
        LeaderTerm current = checkLeadership();
        return current == null ? null : new LeaderEndpoint.Leader(current.getRoutes(), current);
    }

    private void handleHello(NodeConnection connection) {
        if (nodeObserver.claimConnection(connection) || policyCollector.claimConnection(connection)) {
            return;
        }
        LeaderTerm current = checkLeadership();
        if (current == null) {
            connection.redirectNode(supervisor.getLeaderLinkAddress(), "");
        } else {
            current.getSessions().admitNode(connection);
        }
    }

    @Override
    public void drainAndStop() {
        supervisor.close();
        loop.callAndWait(() -> checkLeadership() == null);
        usageStore.close();
        loop.close();
        linkThread.close();
        httpLoop.close();
        network.close();
    }
}
