package com.dinvale.modelpool.bench.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.launcher.NodeLocation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostListTest {
    private static final String CORE = "a=store+controller*3+gateway+generator,";

    @Test
    void rangesAndCountsGiveEachNodeItsOwnPorts() {
        HostList hosts = new HostList(CORE + "w[09-10].x=worker*2", 9000);
        assertThat(hosts.getHosts()).containsExactly("a", "w09.x", "w10.x");
        assertThat(hosts.listNodeIds("w10.x")).containsExactly("worker-2", "worker-3");
        assertThat(hosts.getLocations())
                .extracting(NodeLocation::getHttpAddress)
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @CsvSource({
        "b=cook, the role 'cook'",
        "a=worker, lists a twice",
        "b=gateway, it needs 1 store",
        "b, the entry 'b'",
        "b=worker*9000, must be from 1 to 16383"
    })
    void errorNamesTheEntry(String entry, String message) {
        assertThatThrownBy(() -> new HostList(CORE + entry, 9000)).hasMessageContaining(message);
    }
}
