package com.dinvale.modelpool.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
    @ParameterizedTest
    @CsvSource({
        "7,7",
        "512MiB,536870912",
        "512 mib,536870912",
        "2Gi,2147483648",
        "2G,2000000000",
        "10GB,10000000000",
        "1.25gb,1250000000",
        "3B,3"
    })
    void parsesSizes(String text, long expected) {
        assertThat(ByteSizes.parseSize(text)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-1", "512X", "5ib", "1,5GB", "9999999999TiB"})
    void rejectsAmbiguousOrImpossibleSizes(String text) {
        assertThatThrownBy(() -> ByteSizes.parseSize(text))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("'" + text + "'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"180", "-1s", "1 fortnight", "9999999999d"})
    void rejectsInvalidDurations(String text) {
        assertThatThrownBy(() -> Durations.parseDuration(text))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("'" + text + "'");
    }

    @Property(seed = "1")
    void formattingIsExact(@ForAll @LongRange(min = 0) long value) {
        assertThat(ByteSizes.parseSize(ByteSizes.formatSize(value))).isEqualTo(value);
        assertThat(Durations.parseDuration(Durations.formatNanos(value)).toNanos())
                .isEqualTo(value);
    }

    @ParameterizedTest
    @ValueSource(strings = {"localhost:80", "127.0.0.1:65535", "[::1]:8000"})
    void addressesRoundTrip(String text) {
        assertThat(Address.parseAddress(text)).hasToString(text);
    }
}
