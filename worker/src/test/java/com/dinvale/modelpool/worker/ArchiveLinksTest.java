package com.dinvale.modelpool.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveLinksTest extends ProgramFixture {
    /** The JDK cannot write the mode of an entry. A target of {@code fifo} makes the entry a pipe. */
    private static final String APPEND_LINKS = """
            import stat, sys, zipfile
            if sys.argv[2] == "true":
                zipfile.ZIP_FILECOUNT_LIMIT = 0
            with zipfile.ZipFile(sys.argv[1], "a") as archive:
                archive.comment = b"a comment"
                for link in sys.argv[3].split():
                    name, target = link.split(">")
                    entry = zipfile.ZipInfo(name)
                    entry.external_attr = (stat.S_IFIFO if target == "fifo" else stat.S_IFLNK) << 16
                    archive.writestr(entry, target.removesuffix("fifo"))
            """;

    /** {@code links} lists {@code NAME>TARGET}, with spaces in between. */
    private ModelPolicy.Builder createLinkedModel(String links, boolean zip64) throws Exception {
        ModelPolicy.Builder model = createModel(
                "modelpool.json",
                "{\"protocol_version\": 1, \"command\": [\"python3\", \"program.py\"]}",
                "program.py",
                Path.of("src/test/python/program.py"),
                "data/v2/weights",
                "approved");
        Process python = new ProcessBuilder(
                        "python3", "-c", APPEND_LINKS, model.getActiveDigest(), Boolean.toString(zip64), links)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        assertThat(python.waitFor()).isZero();
        return model;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void linksWithinTheArchiveAreKept(boolean zip64) throws Exception {
        worker.loadModel(createLinkedModel(
                "chain>current/weights current>data/v2/ data/up>.. absent>data/none back\\slash>chain", zip64));

        assertThat(runCommand("cat chain data/up/current/weights 'back\\slash'; readlink chain absent"))
                .isEqualTo("approvedapprovedapprovedcurrent/weights\ndata/none\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            python>/usr/bin/python3       | link 'python' to '/usr/bin/python3' leads outside
            data/out>../../home           | link 'data/out' to '../../home' leads outside
            again>../files/program.py     | link 'again' to '../files/program.py' leads outside
            out>data/up/.. data/up>..     | link 'out' to 'data/up/..' leads outside
            a>b b>a                       | link 'a' to 'b' is a loop
            data>.                        | entry 'data' collides
            a>.. a/b>c                    | entry 'a' collides
            a>                            | link 'a' is not a UTF-8 path
            pipe>fifo                     | entry 'pipe' is a device, a pipe or a socket
            """)
    void otherEntriesAreRefusedByName(String links, String expectedMessage) throws Exception {
        worker.startLoad(createLinkedModel(links, false));

        assertThat(worker.waitForFailure().getMessage()).contains(expectedMessage);
    }

    @Test
    void replacedLinkEndsTheReplica() throws Exception {
        worker.loadModel(createLinkedModel("labels>data/v2/weights", false));

        replaceLink(directory.resolve("run/1/files/labels"));

        assertThat(sendCommand("cat labels").join().outputs()).isEmpty();
        assertThat(worker.waitForFailure().getKind()).isEqualTo(ReplicaFailure.Kind.CRASHED);
    }

    private static void replaceLink(Path link) throws IOException {
        Files.setPosixFilePermissions(link.getParent(), PosixFilePermissions.fromString("rwx------"));
        Files.delete(link);
        Files.createSymbolicLink(link, Path.of("program.py"));
    }

    @Test
    void writeThroughALinkEndsTheReplica() throws Exception {
        worker.loadModel(createLinkedModel("labels>data/v2/weights", false));

        assertThat(sendCommand("chmod u+w labels; echo changed >labels; cat labels")
                        .join()
                        .outputs())
                .isEmpty();
        assertThat(worker.waitForFailure().getKind()).isEqualTo(ReplicaFailure.Kind.CRASHED);
    }
}
