package com.dinvale.modelpool.controller;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.SESSIONS;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.EpochPromise;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyExcerpt;
import com.dinvale.modelpool.api.proto.PolicyRequest;
import com.dinvale.modelpool.api.proto.PolicyVersion;
import com.dinvale.modelpool.api.proto.Redirect;
import com.dinvale.modelpool.controller.service.NodeSession;
import com.dinvale.modelpool.core.policy.ExcerptFeed;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One hello of a worker or gateway, and what follows it on the link. It becomes a session when the leader welcomes it. */
final class NodeConnection implements NodeSession {

    private final Scheduler scheduler;
    private final Consumer<NodeConnection> helloHandler;
    private final Supplier<List<String>> controllerAddresses;
    private @Nullable NodeLink link;
    private Scheduler.Timer helloTimer = () -> {};
    private @Nullable SessionRegistry registry;
    private @Nullable Consumer<Policy> policyReceiver;
    private NodeHello hello = NodeHello.getDefaultInstance();
    private @Nullable Consumer<NodeHello> answerReceiver;
    private PolicyVersion reportedVersion = PolicyVersion.getDefaultInstance();
    private long policyRevision;
    private long sentRevision;

    /** A split update travels alone: it follows the report of its base, and the next update follows its own. */
    private boolean splitUpdateSent;

    /** Null for a gateway, which gets the whole policy. */
    private @Nullable ExcerptFeed excerpts;
    /** The revision of the last difference that skipped revisions; it does not fit a node that got one of those. */
    private long gapEndRevision;

    private long lastMessageNanos;
    private long lastUnpausedNanos;

    /** {@code helloHandler} must call {@link #beginSession}, {@link #requestPolicy}, {@link #requestPromise} or {@link #redirectNode}. */
    NodeConnection(
            @Nullable NodeLink link,
            Scheduler scheduler,
            Consumer<NodeConnection> helloHandler,
            Supplier<List<String>> controllerAddresses) {
        this.link = link;
        this.controllerAddresses = controllerAddresses;
        this.scheduler = scheduler;
        this.helloHandler = helloHandler;
    }

    void onMessage(NodeMessage message) {
        lastMessageNanos = scheduler.getNanos();

        if (message.getPolicyRevision() != policyRevision && message.getPolicyRevision() < gapEndRevision) {
            // Another gateway has relayed that revision. The next tick sends the difference from it.
            sentRevision = 0;
        }
        policyRevision = message.getPolicyRevision();
        if (message.hasLease()) {
            reportedVersion = message.getLease().getPolicyVersion();
        }
        if (registry != null) {
            lastUnpausedNanos = registry.getUnpausedNanos();
            if (excerpts != null && message.hasWorkerReport()) {
                excerpts.recordReport(message.getWorkerReport());
                sendExcerpt(excerpts, registry.getPolicy());
            }
            registry.deliverMessage(this, message);
            return;
        }
        helloTimer.cancel();
        if (policyReceiver != null) {
            policyReceiver.accept(message.getPolicy());
            close();
            return;
        }
        hello = message.getHello();
        NodeRole certifiedRole = link == null ? null : link.findCertifiedRole();
        Optional<String> invalidAddress = Stream.of(
                        hello.getGateway().getLinkAddress(),
                        hello.getWorker().getLinkAddress(),
                        hello.getWorker().getArtifactAddress())
                .filter(address -> !address.isEmpty() && !Address.isValid(address))
                .findFirst();
        if (hello.getNodeId().isEmpty() || hello.getRoleCase() == NodeHello.RoleCase.ROLE_NOT_SET) {
            redirectNode("", "the first message must be a hello with an id and a role");
        } else if (certifiedRole != null && certifiedRole != getRole()) {
            redirectNode(
                    "",
                    "the node is a " + getRole().getLabel() + ", but its certificate is for a "
                            + certifiedRole.getLabel());
        } else if (invalidAddress.isPresent()) {
            redirectNode(
                    "", "the node's address '" + invalidAddress.get() + "' is not HOST:PORT; check --advertise-host");
        } else {
            if (answerReceiver != null) {
                answerReceiver.accept(hello);
            }
            helloHandler.accept(this);
        }
    }

    void onClosed() {
        helloTimer.cancel();
        link = null;
        if (registry != null) {
            registry.removeSession(this);
        }
    }

    void beginSession(SessionRegistry owner) {
        registry = owner;
        lastUnpausedNanos = owner.getUnpausedNanos();
        excerpts = hello.hasWorker() ? new ExcerptFeed(hello.getWorker().getReadsExcerptDifferences()) : null;
        if (link != null) {
            link.startHeartbeats();
        }
    }

    /** Asks the node for its policy, and then closes the link. */
    void requestPolicy(Consumer<Policy> receiver) {
        policyReceiver = receiver;
        helloTimer = scheduler.schedule(SESSIONS.helloTimeout().toNanos(), this::close);
        send(ControllerMessage.newBuilder()
                .setPolicyRequest(PolicyRequest.getDefaultInstance())
                .build());
    }

    /** Asks the gateway for {@code promise} and returns true, once for each link. Its answer is another hello, which {@code receiver} gets too. */
    boolean requestPromise(EpochPromise promise, Consumer<NodeHello> receiver) {
        if (hasRequestedPromise()) {
            return false;
        }
        answerReceiver = receiver;
        helloTimer = scheduler.schedule(SESSIONS.helloTimeout().toNanos(), this::close);
        send(ControllerMessage.newBuilder().setPromiseRequest(promise).build());
        return true;
    }

    boolean hasRequestedPromise() {
        return answerReceiver != null;
    }

    /** Returns whether a leader has welcomed the node on this link. */
    boolean isSession() {
        return registry != null;
    }

    /** Returns the hello. A gateway that has since reported a policy in its session has stored that, and caught up. */
    NodeHello getUpdatedHello() {
        return reportedVersion.getRevision() == 0
                ? hello
                : hello.toBuilder()
                        .setPolicyVersion(reportedVersion)
                        .setResumed(true)
                        .build();
    }

    void redirectNode(String leaderAddress, String errorMessage) {
        redirectNode(Redirect.newBuilder().setLeaderAddress(leaderAddress).setErrorMessage(errorMessage));
    }

    /** Ends the connection. The link stays open, unless the node is refused or may have messages of a session in flight. */
    void redirectNode(Redirect.Builder redirect) {
        redirect.setLinkKept(!isSession() && redirect.getErrorMessage().isEmpty());
        send(ControllerMessage.newBuilder()
                .setRedirect(redirect.addAllControllerAddresses(listControllerAddresses()))
                .build());
        if (link != null && redirect.getLinkKept()) {
            link.endConnection();
        } else {
            close();
        }
    }

    /** Sends the current policy, unless the node has it or it is in flight. */
    void sendPolicy(PolicyPublisher publisher) {
        long baseRevision = Math.max(sentRevision, policyRevision);
        if (excerpts != null) {
            sendExcerpt(excerpts, publisher.getPolicy());
        } else if (link != null && baseRevision < publisher.getPolicy().getRevision()) {
            boolean awaitsReport = sentRevision > policyRevision;
            if (awaitsReport && splitUpdateSent) {
                return;
            }
            boolean split = hello.getGateway().getReadsSplitUpdates() && publisher.isLarge(baseRevision);
            if (awaitsReport && split) {
                return;
            }
            splitUpdateSent = split;
            if (split) {
                PolicyPublisher.LargeUpdate update = publisher.getLargeUpdate(baseRevision, scheduler.getNanos());
                update.content().thenAccept(link::sendSplitUpdate);
                sentRevision = update.revision();

            } else {
                link.sendFrame(publisher.getUpdateFrame(
                        baseRevision, !hello.getGateway().getReadsSplitUpdates()));
                sentRevision = publisher.getPolicy().getRevision();
            }
            gapEndRevision = baseRevision + 1 < sentRevision ? sentRevision : gapEndRevision;
        }
    }

    private void sendExcerpt(ExcerptFeed feed, PolicySnapshot policy) {
        PolicyExcerpt excerpt = feed.takeExcerpt(policy, policyRevision);
        if (excerpt != null) {
            send(ControllerMessage.newBuilder().setPolicyExcerpt(excerpt).build());
        }
    }

    /** Closes the session of a node that has long been silent. */
    void checkSilence(long unpausedNanos) {
        if (unpausedNanos - lastUnpausedNanos > SESSIONS.silenceTimeout().toNanos()) {
            close();
        }
    }

    /** Returns the newest policy that the node had at its hello, in memory or on disk. */
    PolicyVersion getHelloVersion() {
        return hello.hasPolicyVersion()
                ? hello.getPolicyVersion()
                : PolicyVersion.newBuilder()
                        .setClusterId(hello.getClusterId())
                        .setRevision(policyRevision)
                        .build();
    }

    /** Returns the link addresses at which the node finds a leader after a change of members. */
    List<String> listControllerAddresses() {
        return controllerAddresses.get();
    }

    boolean isOpen() {
        return link != null;
    }

    NodeRole getRole() {
        return hello.hasGateway() ? NodeRole.GATEWAY : NodeRole.WORKER;
    }

    @Override
    public NodeHello getHello() {
        return hello;
    }

    @Override
    public long getPolicyRevision() {
        return policyRevision;
    }

    @Override
    public long getLastMessageNanos() {
        return lastMessageNanos;
    }

    @Override
    public void send(ControllerMessage message) {
        if (link != null) {
            link.send(message);
        }
    }

    @Override
    public void sendAssignment(Assignment assignment) {
        send(ControllerMessage.newBuilder()
                .setAssignment(
                        excerpts != null && registry != null
                                ? excerpts.attachExcerpt(assignment, registry.getPolicy())
                                : assignment)
                .build());
    }

    @Override
    public void close() {
        if (link != null) {
            link.close();
        }
    }
}
