package com.dinvale.modelpool.api.pool;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.InvalidInputException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import tools.jackson.databind.json.JsonMapper;

class PoolFilePropertiesTest {
    private static final int FUZZ_ROUNDS = Integer.getInteger("modelpool.fuzz.rounds", 20_000);
    /** Strings that YAML would read as something else if they were printed without quotes. */
    private static final List<String> AMBIGUOUS_NAMES =
            List.of("null", "true", "no", "007", "1e3", "0x1f", "0o7", "1.5", "1_000", "2027-01-07", "NaN");

    private static final List<String> TOKENS = List.of(
            ":",
            ": ",
            "- ",
            "\n",
            "  ",
            "[",
            "]",
            "{",
            "}",
            ",",
            "\"",
            "'",
            "&a ",
            "*a",
            "<<: ",
            "!!binary ",
            "!!set ",
            "!!int ",
            "? ",
            "|",
            "#",
            "\\u0000",
            "null",
            "1e999",
            "-0",
            "99999999999999999999",
            ".inf",
            "${HOME}",
            "auto");

    @Provide
    Arbitrary<Map<String, Object>> createModels() {
        Arbitrary<String> names = Arbitraries.oneOf(
                Arbitraries.of(AMBIGUOUS_NAMES),
                Arbitraries.strings().alpha().numeric().ofMinLength(1).ofMaxLength(128));
        Arbitrary<String> fallbacks = Arbitraries.oneOf(
                names,
                Arbitraries.of("${HOME}", "<<", "~", ".inf"),
                Arbitraries.strings()
                        .withCharRange(' ', '~')
                        .ofMaxLength(200)
                        .map(String::strip)
                        .filter(text -> !text.isEmpty()));
        return Combinators.combine(
                        names,
                        fallbacks,
                        Arbitraries.doubles().between(0, 1e9).ofScale(9),
                        Arbitraries.longs().between(1, 16L << 40),
                        Arbitraries.longs().between(1000, 3_600_000_000L),
                        Arbitraries.doubles().between(0.001, 1000).ofScale(6),
                        Arbitraries.integers().between(0, 31))
                .as((name, fallback, rate, memory, deadlineMicros, slots, optionalMask) -> {
                    Map<String, Object> model = new HashMap<>(Map.of(
                            "name",
                            name,
                            "approved_digests",
                            List.of("sha256:" + "ab".repeat(32)),
                            "quota",
                            Map.of("rate", rate)));
                    List<Map<String, Object>> optionalFields = List.of(
                            Map.of("fallback", fallback),
                            Map.of("memory", memory),
                            Map.of(
                                    "priority",
                                    "critical",
                                    "deadline",
                                    deadlineMicros + "us",
                                    "reserve",
                                    Map.of("slots", slots)),
                            Map.of("quota", Map.of("rate", rate, "burst", 1 + slots)),
                            Map.of("standby_replicas", 0, "max_replicas", 1000));
                    for (int bit = 0; bit < optionalFields.size(); bit++) {
                        model.putAll((optionalMask >> bit & 1) == 1 ? optionalFields.get(bit) : Map.of());
                    }
                    return model;
                });
    }

    @Property(seed = "1", tries = 2000)
    void printedPoolReadsBackUnchanged(@ForAll("createModels") Map<String, Object> model) {
        assertRoundTrip(PoolFile.parseJson(
                JsonMapper.shared().writeValueAsBytes(Map.of("revision", 1L << 52, "models", List.of(model)))));
    }

    private static void assertRoundTrip(PoolFile pool) {
        assertThat(PoolFile.parseYaml(pool.formatYaml())).isEqualTo(pool);
        assertThat(PoolFile.parseJson(pool.formatJson().getBytes(UTF_8))).isEqualTo(pool);
    }

    @Example
    void mutatedYamlIsRefusedOrValid() {
        fuzzParser(PoolFileTest.SAMPLE, PoolFile::parseYaml);
    }

    @Example
    void mutatedJsonIsRefusedOrValid() {
        fuzzParser(PoolFile.parseYaml(PoolFileTest.SAMPLE).formatJson(), PoolFile::parseJson);
    }

    /** Any exception other than {@link InvalidInputException} fails the test. */
    private static void fuzzParser(String sample, Function<byte[], PoolFile> parser) {
        Random random = new Random(1);
        int refusedCount = 0;
        for (int round = 0; round < FUZZ_ROUNDS; round++) {
            StringBuilder text = new StringBuilder(sample);
            for (int count = random.nextInt(3); count >= 0; count--) {
                int start = random.nextInt(text.length());
                text.replace(
                        start,
                        start + random.nextInt(6),
                        random.nextBoolean() ? "" : TOKENS.get(random.nextInt(TOKENS.size())));
            }
            byte[] content = text.toString().getBytes(UTF_8);
            if (random.nextInt(5) == 0) {
                content[random.nextInt(content.length)] = (byte) random.nextInt();
            }
            PoolFile pool;
            try {
                pool = parser.apply(content);
            } catch (InvalidInputException e) {
                refusedCount++;
                continue;
            }
            assertRoundTrip(pool);
        }
        assertThat(refusedCount).isStrictlyBetween(FUZZ_ROUNDS / 2, FUZZ_ROUNDS);
    }
}
