package com.dinvale.modelpool.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.TrustedAuthorities;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node with a certificate of the bundled authority dials one whose certificate has another issuer. */
class OtherIssuerTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "'OU=Platform,OU=gateway', GATEWAY",
        "'OU=gateway,OU=Platform', GATEWAY",
        "'OU=Lab+OU=gateway', GATEWAY",
        "'OU=worker,OU=controller',"
    })
    void roleIsTheOnlyUnitThatNamesOne(String subject, @Nullable NodeRole expectedRole) throws Exception {
        assertThat(dialNode(subject, "secp256r1")).isEqualTo(expectedRole);
    }

    @Test
    void curveThatNoPeerAcceptsIsRefused() {
        assertThatThrownBy(() -> dialNode("OU=gateway", "secp521r1")).hasMessageContaining("P-256");
    }

    @Test
    void keyAlgorithmThatNoPeerAcceptsIsRefused() {
        assertThatThrownBy(() -> dialNode("OU=gateway", "Ed25519"))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll("tls.crt", "EdDSA", "P-256");
    }

    @Test
    void processWithoutLinksServesWithAnEd25519Key() throws Exception {
        writeSelfSignedCredentials(directory, new X500Name("CN=proxy"), "Ed25519");
        Path authorityFile = Files.copy(directory.resolve("tls.crt"), directory.resolve("ca.crt"));
        try (NodeLoop loop = new NodeLoop("test")) {
            int port = new Transport(loop, Security.createWithoutLinks(directory, false))
                    .listen(new Address("127.0.0.1", 0), TlsCredentials.Usage.HTTP_SERVER, 1, _ -> {})
                    .getPort();
            try (SSLSocket socket = (SSLSocket) TrustedAuthorities.createClientContext(authorityFile)
                    .getSocketFactory()
                    .createSocket("127.0.0.1", port)) {
                assertThat(socket.getSession().getPeerPrincipal().getName()).isEqualTo("CN=proxy");
            }
        }
    }

    /** Returns the role of the dialled node; null if it has none, or the handshake fails. */
    private @Nullable NodeRole dialNode(String subject, String curve) throws Exception {
        Path client = directory.resolve("client");
        new CertificateAuthority(directory.resolve("authority"))
                .issueCertificate(NodeRole.WORKER, List.of(), Duration.ofDays(1), client);
        Path server = Files.createDirectory(directory.resolve("server"));
        writeSelfSignedCredentials(server, new X500Name(subject), curve);
        Files.writeString(
                client.resolve("ca.crt"), Files.readString(server.resolve("tls.crt")), StandardOpenOption.APPEND);
        Files.copy(client.resolve("ca.crt"), server.resolve("ca.crt"));
        try (NodeLoop loop = new NodeLoop("test")) {
            int port = new Transport(loop, new Security(server, false))
                    .listen(new Address("127.0.0.1", 0), TlsCredentials.Usage.NODE_SERVER, 1, _ -> {})
                    .getPort();
            return new Transport(loop, new Security(client, false))
                    .connect(new Address("127.0.0.1", port), _ -> {})
                    .handle((channel, failure) -> failure == null ? TlsCredentials.findPeerRole(channel) : null)
                    .join();
        }
    }

    private static void writeSelfSignedCredentials(Path outputDirectory, X500Name subject, String curve)
            throws Exception {
        boolean edwards = curve.equals("Ed25519");
        KeyPairGenerator generator = KeyPairGenerator.getInstance(edwards ? curve : "EC");
        generator.initialize(new ECGenParameterSpec(curve));
        KeyPair keys = generator.generateKeyPair();
        Instant now = Instant.now();
        byte[] certificate = new JcaX509v3CertificateBuilder(
                        subject,
                        BigInteger.ONE,
                        Date.from(now.minusSeconds(60)),
                        Date.from(now.plusSeconds(3600)),
                        subject,
                        keys.getPublic())
                .build(new JcaContentSignerBuilder(edwards ? curve : "SHA256withECDSA").build(keys.getPrivate()))
                .getEncoded();
        writePem(outputDirectory.resolve("tls.crt"), "CERTIFICATE", certificate);
        writePem(
                outputDirectory.resolve("tls.key"),
                "PRIVATE KEY",
                keys.getPrivate().getEncoded());
    }

    private static void writePem(Path file, String type, byte[] content) throws IOException {
        Files.writeString(
                file,
                "-----BEGIN %s-----\n%s\n-----END %s-----\n"
                        .formatted(type, Base64.getMimeEncoder().encodeToString(content), type));
    }
}
