package com.dinvale.modelpool.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuTopologyTest {
    @Test
    void slotIsAWholeCoreUnlessThereAreMoreSlotsThanCores(@TempDir Path directory) throws IOException {
        for (int cpu = 0; cpu < 4; cpu++) {
            Path topology = Files.createDirectories(directory.resolve("cpu" + cpu + "/topology"));
            Files.writeString(topology.resolve("thread_siblings_list"), cpu % 2 + "," + (cpu % 2 + 2) + "\n");
        }
        BitSet cpus = new BitSet();
        cpus.set(0, 4);

        CpuTopology topology = CpuTopology.readTopology(directory, cpus);

        assertThat(topology.getDefaultSlotCount()).isEqualTo(2);
        assertThat(topology.listUnits(2)).hasToString("[{0, 2}, {1, 3}]");
        assertThat(topology.listUnits(4)).hasToString("[{0}, {2}, {1}, {3}]");
    }
}
