package com.dinvale.modelpool.worker;

import static com.dinvale.modelpool.worker.WorkerFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskTest extends ProgramFixture {
    @Test
    void criticalLoadTakesTheDiskSpaceOfABulkReplica(@TempDir Path disk) throws IOException, InterruptedException {
        assumeTrue(
                new ProcessBuilder("mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", disk.toString())
                                .start()
                                .waitFor()
                        == 0,
                "mounting a small file system needs root");
        try {
            worker.close();
            worker = new WorkerFixture(disk, 2);
            loadProgram("");
            runCommand("cat /dev/zero >$TMPDIR/log; true");
            ModelPolicy.Builder critical = createModel("zeros", "0".repeat(2 << 20))
                    .setName("critical")
                    .setPriority(Priority.CRITICAL);

            worker.startLoad(critical);

            waitUntil("the bulk replica's failure", () -> worker.failures.size() == 2);
            assertThat(worker.failures.getLast().getModel()).isEqualTo("model");
            assertThat(worker.failures.getLast().getMessage()).contains("TMPDIR", "full disk");
            waitUntil("free space", () -> disk.toFile().getUsableSpace() > 8 << 20);
        } finally {
            new ProcessBuilder("umount", "--lazy", disk.toString()).start().waitFor();
        }
    }
}
