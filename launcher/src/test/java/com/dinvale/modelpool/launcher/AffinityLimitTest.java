package com.dinvale.modelpool.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class AffinityLimitTest {
    @Test
    void limitCoversLaterChildrenAndIsUndone() throws Exception {
        BitSet allCpus = Posix.getAffinity(ProcessHandle.current().pid());
        BitSet oneCpu = new BitSet();
        oneCpu.set(allCpus.nextSetBit(0));
        Process leader = new ProcessBuilder("setsid", "bash", "-c", "echo; read; sleep 60 & echo $!; wait").start();
        try (BufferedReader output = leader.inputReader()) {
            output.readLine();
            long childPid;
            try (AffinityLimit limit = new AffinityLimit(() -> List.of(leader.pid()), oneCpu, allCpus)) {
                limit.enforceLimit();
                leader.getOutputStream().close();
                childPid = Long.parseLong(output.readLine());
                assertThat(Posix.getAffinity(childPid)).isEqualTo(oneCpu);

                Posix.setAffinity(childPid, allCpus);
                limit.enforceLimit();
                assertThat(Posix.getAffinity(childPid)).isEqualTo(oneCpu);
            }
            assertThat(List.of(Posix.getAffinity(leader.pid()), Posix.getAffinity(childPid)))
                    .containsOnly(allCpus);
        } finally {
            Posix.sendSignal(-leader.pid(), Posix.SIGKILL);
        }
    }
}
