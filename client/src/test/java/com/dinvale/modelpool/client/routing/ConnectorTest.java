package com.dinvale.modelpool.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ConnectorTest {
    @Test
    void noSpellingOfAHostRecursWhileTheJvmCachesIt() {
        assertThat(LongStream.range(-15, 16).mapToObj(index -> Connector.varyCase("gw-0.pool", index)))
                .doesNotHaveDuplicates()
                .allMatch("gw-0.pool"::equalsIgnoreCase);
        assertThat(Connector.varyCase("127.0.0.1", 31)).isEqualTo("127.0.0.1");
    }
}
