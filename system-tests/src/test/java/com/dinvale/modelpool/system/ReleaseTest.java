package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseTest {
    /** Runs the release script $1 on a small installation in $0. Its gzip links the jar when tar has read a part of it. */
    private static final String SCRIPT = """
            cd "$0"
            mkdir -p bin docs deploy examples installation/{bin,conf,lib}
            touch README.md CHANGELOG.md installation/{BUILD,COMMIT}
            head -c 8M /dev/urandom >installation/lib/library.jar
            cp "$1" bin
            echo 'echo "$PWD/installation"' >bin/build
            echo 'echo modelpool 1.0' >installation/bin/modelpool
            echo "{ head -c 1M; ln '$0/installation/lib/library.jar' '$0/link.jar'; cat; } | $(command -v gzip)" >bin/gzip
            chmod +x bin/* installation/bin/modelpool
            archive=$(PATH=$0/bin:$PATH bin/release)
            tar -xzf "$archive"
            """;

    /** Every build on a machine links the same jars of the local Maven repository, which changes their ctime. */
    @Test
    void archiveIsBuiltWhileAnotherBuildLinksItsJars(@TempDir Path checkout) throws IOException {
        Path release = TestCluster.CHECKOUT.resolve("bin/release");

        CommandResult.runCommand(List.of("bash", "-ec", SCRIPT, checkout.toString(), release.toString()))
                .requireSuccess();

        assertThat(Files.mismatch(checkout.resolve("modelpool-1.0/lib/library.jar"), checkout.resolve("link.jar")))
                .isEqualTo(-1);
        assertThat(checkout.resolve("modelpool-1.0/bin/modelpool")).isExecutable();
    }
}
