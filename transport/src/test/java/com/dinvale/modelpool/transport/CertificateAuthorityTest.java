package com.dinvale.modelpool.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateAuthorityTest {
    @TempDir
    Path directory;

    @Test
    void renewalKeepsTheOtherTrustedAuthorities() throws IOException {
        Path trusted = issueCertificate("old", "node");
        String both = Files.readString(trusted) + Files.readString(issueCertificate("new", "other"));
        Files.writeString(trusted, both);

        assertThat(issueCertificate("new", "node")).hasContent(both);
    }

    @Test
    void keyOfAnotherAuthoritySignsNothing() throws IOException {
        issueCertificate("old", "node");
        Files.copy(
                issueCertificate("new", "other"), directory.resolve("old/ca.crt"), StandardCopyOption.REPLACE_EXISTING);
        String certificate = Files.readString(directory.resolve("node/tls.crt"));

        assertThatThrownBy(() -> issueCertificate("old", "node")).hasMessageContainingAll("ca.key", "ca.crt");
        assertThat(directory.resolve("node/tls.crt")).hasContent(certificate);
    }

    @Test
    void concurrentFirstUsesCreateOneAuthority() {
        List<Path> trusted = IntStream.range(0, 8)
                .boxed()
                .gather(Gatherers.mapConcurrent(8, index -> issueCertificate("ca", "node-" + index)))
                .toList();

        assertThat(trusted)
                .allSatisfy(file -> assertThat(file).hasSameTextualContentAs(directory.resolve("ca/ca.crt")));
    }

    /** Returns the output's file of trusted authorities. */
    private Path issueCertificate(String authority, String output) {
        new CertificateAuthority(directory.resolve(authority))
                .issueCertificate(NodeRole.WORKER, List.of(), Duration.ofDays(1), directory.resolve(output));
        return directory.resolve(output).resolve(TlsCredentials.AUTHORITY_FILE);
    }
}
