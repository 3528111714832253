package com.dinvale.modelpool.transport;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.AttributeKey;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * A node's certificate, key and trusted authorities. Replacing the files rotates the credentials of new connections
 * within a second. No method but {@link #reloadChangedFiles} blocks. Thread-safe.
 */
public final class TlsCredentials {
    public static final String AUTHORITY_FILE = "ca.crt";
    public static final String CERTIFICATE_FILE = "tls.crt";
    public static final String KEY_FILE = "tls.key";
    private static final AttributeKey<@Nullable NodeRole> PEER_ROLE = AttributeKey.valueOf("peerRole");

    /** Netty passes the key through a store in memory. The default type would encrypt it, with 80,000 HMACs in all. */
    private static final String KEY_STORE_TYPE = "JKS";

    /** The algorithms of the keys that Netty's BoringSSL uses, and accepts from a peer. */
    private static final List<String> NATIVE_KEY_ALGORITHMS = List.of("RSA", "EC");

    /** The side of a connection and what it requires of the other. */
    public enum Usage {
        /** Dials another node. The caller checks the peer's role; its host name is not checked. */
        NODE_CLIENT,
        /** Requires a client certificate. */
        NODE_SERVER,
        /** Accepts callers with and without a certificate. */
        HTTP_SERVER,
        /** Negotiates HTTP/2, and asks for no client certificate. */
        GRPC_SERVER
    }

    private record Loaded(Map<Usage, SslContext> contexts, NodeIdentity identity, List<X509Certificate> authorities) {}

    private record JdkContext(Loaded source, SSLContext context) {}

    private final Path directory;
    private final boolean hasLinks;
    private final WatchedFiles<Loaded> files;
    private @Nullable JdkContext jdkContext;

    TlsCredentials(Path directory, boolean hasLinks) {
        this.hasLinks = hasLinks;
        this.directory = directory;
        files = new WatchedFiles<>(
                "TLS credentials in " + directory,
                Stream.of(AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE)
                        .map(directory::resolve)
                        .toList(),
                this::loadFiles);
    }

    public Path getDirectory() {
        return directory;
    }

    public SslHandler createHandler(Usage usage, ByteBufAllocator allocator) {
        return Objects.requireNonNull(files.getValue().contexts().get(usage)).newHandler(allocator);
    }

    /** Returns a context for the JDK's HTTP client. It is the same object until the files change. */
    public synchronized SSLContext getJdkClientContext() {
        Loaded loaded = files.getValue();
        if (jdkContext == null || !jdkContext.source().equals(loaded)) {
            try {
                jdkContext = new JdkContext(
                        loaded,
                        ((JdkSslContext) SslContextBuilder.forClient()
                                        .sslProvider(SslProvider.JDK)
                                        .keyStoreType(KEY_STORE_TYPE)
                                        .keyManager(
                                                loaded.identity().getKey(),
                                                loaded.identity().getChain())
                                        .trustManager(loaded.authorities())
                                        .build())
                                .context());
            } catch (SSLException e) {
                throw new OperationFailedException(
                        "cannot use the TLS credentials from " + directory + ": " + ErrorMessages.describeError(e), e);
            }
        }
        return jdkContext.context();
    }

    /** Returns when the certificate that new connections get expires. */
    public Instant getExpiry() {
        return files.getValue().identity().getChain().getFirst().getNotAfter().toInstant();
    }

    /** Applies replaced files now instead of within a second. Blocks on the file system. */
    public void reloadChangedFiles() {
        files.reloadChangedFiles();
    }

    /** Returns the role in the peer's verified certificate, or null if it presented none. */
    public static @Nullable NodeRole findPeerRole(Channel channel) {
        // A missing certificate is cached too, because the session reports it with an exception.
        if (!channel.hasAttr(PEER_ROLE)) {
            channel.attr(PEER_ROLE).set(readPeerRole(channel));
        }
        return channel.attr(PEER_ROLE).get();
    }

    private static @Nullable NodeRole readPeerRole(Channel channel) {
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        if (handler == null) {
            return null;
        }
        try {
            X509Certificate certificate =
                    (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
            List<Rdn> names = new LdapName(certificate.getSubjectX500Principal().getName()).getRdns();
            List<NodeRole> roles = Arrays.stream(NodeRole.values())
                    .filter(role -> names.stream()
                            .map(name -> name.toAttributes().get("OU"))
                            .anyMatch(units -> units != null && units.contains(role.getLabel())))
                    .toList();
            return roles.size() == 1 ? roles.getFirst() : null;
        } catch (SSLPeerUnverifiedException | InvalidNameException e) {
            return null;
        }
    }

    private File getFile(String name) {
        return directory.resolve(name).toFile();
    }

    private Loaded loadFiles() {
        try {
            if (hasLinks) {
                checkKeyAlgorithm();
            }
            NodeIdentity identity = NodeIdentity.readFiles(getFile(CERTIFICATE_FILE), getFile(KEY_FILE));
            List<X509Certificate> authorities = NodeIdentity.readCertificates(getFile(AUTHORITY_FILE));
            Map<Usage, SslContext> contexts = new EnumMap<>(Usage.class);
            for (Usage usage : Usage.values()) {
                contexts.put(
                        usage,
                        createBuilder(usage, identity.getKey(), identity.getChain())
                                .sslProvider(selectProvider(identity.getKey()))
                                .keyStoreType(KEY_STORE_TYPE)
                                .trustManager(authorities)
                                .build());
            }
            return new Loaded(contexts, identity, authorities);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new InvalidInputException("cannot load TLS credentials from " + directory + ": " + e.getMessage(), e);
        }
    }

    /** Reads the certificate, because a worker cannot even parse a private key of another algorithm. */
    private void checkKeyAlgorithm() throws GeneralSecurityException {
        String algorithm = NodeIdentity.readCertificates(getFile(CERTIFICATE_FILE))
                .getFirst()
                .getPublicKey()
                .getAlgorithm();
        if (!NATIVE_KEY_ALGORITHMS.contains(algorithm)) {
            throw new InvalidKeyException(CERTIFICATE_FILE + " has the key algorithm " + algorithm
                    + ", which no node accepts; use P-256, P-384 or RSA");
        }
    }

    /** BoringSSL needs no JIT warm-up (journal/node-links.md), but Netty offers it only RSA and ECDSA keys. */
    private static SslProvider selectProvider(PrivateKey key) {
        return NATIVE_KEY_ALGORITHMS.contains(key.getAlgorithm()) ? SslProvider.OPENSSL : SslProvider.JDK;
    }

    private static SslContextBuilder createBuilder(Usage usage, PrivateKey key, List<X509Certificate> chain) {
        return switch (usage) {
            case NODE_CLIENT ->
                SslContextBuilder.forClient().keyManager(key, chain).endpointIdentificationAlgorithm(null);
            case NODE_SERVER -> SslContextBuilder.forServer(key, chain).clientAuth(ClientAuth.REQUIRE);
            case HTTP_SERVER -> SslContextBuilder.forServer(key, chain).clientAuth(ClientAuth.OPTIONAL);
            case GRPC_SERVER ->
                SslContextBuilder.forServer(key, chain)
                        .applicationProtocolConfig(new ApplicationProtocolConfig(
                                ApplicationProtocolConfig.Protocol.ALPN,
                                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                                "h2"));
        };
    }
}
