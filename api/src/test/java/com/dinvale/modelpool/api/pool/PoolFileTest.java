package com.dinvale.modelpool.api.pool;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.ExecutionShape;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.Isolation;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PoolFileTest {
    private static final String FIRST_DIGEST = "sha256:" + "9f".repeat(32);
    private static final String SECOND_DIGEST = "sha256:" + "4a".repeat(32);
    static final String SAMPLE = """
            revision: 7
            models:
              - name: receipt-triage
                priority: critical  # a comment
                runtime: onnx
                approved_digests: [%s, %s]
                active_digest: %2$s
                memory: 512MiB
                deadline: 180ms
                fallback: manual-review
                quota: {rate: 3600, burst: 900}
                reserve: {slots: 159.5, replicas: 160}
                standby_replicas: 3
                max_replicas: 400
              - name: small
                approved_digests: [%1$s]
                quota: {rate: 0.5}
            """.formatted(FIRST_DIGEST, SECOND_DIGEST);

    @Test
    void readsEveryField() {
        PoolFile pool = PoolFile.parseYaml(SAMPLE);
        assertThat(pool.revision()).hasValue(7);
        assertThat(pool.models().getFirst().toBuilder().clearApproved().build())
                .isEqualTo(ModelPolicy.newBuilder()
                        .setName("receipt-triage")
                        .setPriority(Priority.CRITICAL)
                        .setRuntime("onnx")
                        .setActiveDigest(SECOND_DIGEST)
                        .setMemoryBytes(512 << 20)
                        .setDeadlineNanos(180_000_000)
                        .setFallback("manual-review")
                        .setQuotaRate(3600)
                        .setQuotaBurst(900)
                        .setReserveSlots(159.5)
                        .setReserveReplicas(160)
                        .setStandbyReplicas(3)
                        .setMaxReplicas(400)
                        .build());
        assertThat(ModelSchema.listDigests(pool.models().getFirst())).containsExactly(FIRST_DIGEST, SECOND_DIGEST);
    }

    @Test
    void readsAndFormatsCanaryRequestSizeAndPrefetch() {
        String text = SAMPLE.replace(
                "max_replicas: 400",
                "max_request_size: 4MiB\n    prefetch: False\n    canary: {digest: '%s', percent: 2.5}"
                        .formatted(FIRST_DIGEST));
        PoolFile pool = PoolFile.parseYaml(text);
        ModelPolicy model = pool.models().getFirst();
        assertThat(model.getMaxRequestBytes()).isEqualTo(4 << 20);
        assertThat(model.getPrefetchDisabled()).isTrue();
        assertThat(model.getCanaryDigest()).isEqualTo(FIRST_DIGEST);
        assertThat(model.getCanaryPercent()).isEqualTo(2.5);
        assertThat(PoolFile.parseYaml(pool.formatYaml())).isEqualTo(pool);
        assertThatThrownBy(() -> PoolFile.parseYaml(text.replace("'" + FIRST_DIGEST, "'" + SECOND_DIGEST)))
                .hasMessageContaining("expected one of approved_digests other than active_digest");
        assertThatThrownBy(() -> PoolFile.parseYaml(text.replace("4MiB", "65MiB")))
                .hasMessageContaining("max_request_size is '65MiB'; expected 1 byte to 64MiB");
        assertThatThrownBy(() -> PoolFile.parseYaml(text.replace("False", "never")))
                .hasMessageContaining("prefetch is 'never'; expected one of true, false");
    }

    @Test
    void readsAndFormatsAWorkerSelector() {
        String text = SAMPLE.replace(
                "max_replicas: 400", "worker_selector: {spot: false, example.com/Tier: '1.10', generation: 5}");
        PoolFile pool = PoolFile.parseYaml(text);
        assertThat(pool.models().getFirst().getWorkerSelectorMap())
                .isEqualTo(Map.of("spot", "false", "example.com/Tier", "1.10", "generation", "5"));
        assertThat(PoolFile.parseYaml(pool.formatYaml())).isEqualTo(pool);
        assertThatThrownBy(() -> PoolFile.parseYaml(text.replace("'1.10'", "1.10")))
                .hasMessageContaining("worker_selector has an entry that is 1.1; expected a string");
        assertThatThrownBy(() -> PoolFile.parseYaml(text.replace("'1.10'", "'a b'")))
                .hasMessageContaining("worker_selector has the value 'a b' for the key 'example.com/Tier'");
    }

    @Test
    void readsAndFormatsBatchingAndThreads() {
        String text = "models: [{name: m, approved_digests: [], quota: {rate: 1}, batching: {max_batch_size: 32},"
                + " threads: 4, priority: critical, deadline: 1s, reserve: {slots: 10}}]";
        PoolFile pool = PoolFile.parseYaml(text);
        assertThat(ExecutionShape.fromPolicy(pool.models().getFirst())).isEqualTo(new ExecutionShape(32, 4));
        assertThat(pool.models().getFirst().getReserveReplicas()).isEqualTo(3);
        assertThat(PoolFile.parseYaml(pool.formatYaml())).isEqualTo(pool);
        assertThat(PoolFile.parseYaml(text.replace("slots: 10", "replicas: 2"))
                        .models()
                        .getFirst()
                        .getReserveSlots())
                .isEqualTo(8);
        assertThatThrownBy(() -> PoolFile.parseYaml(text.replace("32", "0")))
                .hasMessageContaining("models[m].batching.max_batch_size is 0; expected a whole number from 1 to 1024");
        assertThatThrownBy(() -> PoolFile.parseYaml(text.replace("{max_batch_size: 32}", "true")))
                .hasMessageContaining("batching is true; expected a mapping with the keys max_batch_size");
        assertThatThrownBy(() -> PoolFile.parseYaml(text.replace("threads: 4", "threads: 1.5")))
                .hasMessageContaining("models[m].threads is 1.5; expected a whole number from 1 to 256");
    }

    @Test
    void readsAndFormatsIsolation() {
        String text = "models: [{name: m, approved_digests: [], quota: {rate: 1}, isolation: Shared}]";
        PoolFile pool = PoolFile.parseYaml(text);
        assertThat(pool.models().getFirst().getIsolation()).isEqualTo(Isolation.ISOLATION_SHARED);
        assertThat(PoolFile.parseYaml(pool.formatYaml())).isEqualTo(pool);
        assertThat(PoolFile.parseYaml(text.replace("Shared", "process")).formatYaml())
                .contains("isolation: process");
        assertThatThrownBy(() -> PoolFile.parseYaml(text.replace("Shared", "none")))
                .hasMessageContainingAll("models[m].isolation", "process", "shared");
    }

    @Test
    void fillsInDefaults() {
        assertThat(PoolFile.parseYaml(SAMPLE).models().getLast().toBuilder()
                        .clearApproved()
                        .build())
                .isEqualTo(ModelPolicy.newBuilder()
                        .setName("small")
                        .setRuntime("synthetic")
                        .setRuntimeOmitted(true)
                        .setActiveDigest(FIRST_DIGEST)
                        .setMemoryDerived(true)
                        .setDeadlineNanos(10_000_000_000L)
                        .setQuotaRate(0.5)
                        .setQuotaBurst(10)
                        .setBurstDerived(true)
                        .build());
        ModelPolicy model = PoolFile.parseYaml(
                        SAMPLE.replace(", burst: 900", "").replace(", replicas: 160", ""))
                .models()
                .getFirst();
        assertThat(model.getQuotaBurst()).isEqualTo(900);
        assertThat(model.getReserveReplicas()).isEqualTo(160);
    }

    @Test
    void readsFilesAsPeopleSaveThem() {
        PoolFile expected = PoolFile.parseYaml(SAMPLE);
        assertThat(PoolFile.parseYaml("\uFEFF---\r\n" + SAMPLE.replace("\n", "\r\n")))
                .isEqualTo(expected);
        assertThat(PoolFile.parseYaml(SAMPLE.replace("159.5", "'159.5'").replace("400", "'400'")))
                .isEqualTo(expected);
        assertThat(PoolFile.parseYaml(SAMPLE.getBytes(UTF_16))).isEqualTo(expected);
        assertThat(PoolFile.parseYaml(SAMPLE.replace("priority: critical", "Priority: CRITICAL")
                        .replace(FIRST_DIGEST, FIRST_DIGEST.toUpperCase(Locale.ROOT))))
                .isEqualTo(expected);
        assertThat(PoolFile.parseJson(("\uFEFF" + expected.formatJson().replace(",", ",\r\n\t")).getBytes(UTF_8)))
                .isEqualTo(expected);
    }

    @Test
    void readsTabsExtensionKeysEmptyDocumentsAndLegacyComments() {
        PoolFile expected = PoolFile.parseYaml(SAMPLE);
        for (String text : List.of(
                SAMPLE.replace(": ", ":\t"),
                SAMPLE.replace("models:\n", "models:\t\n\t\n"),
                SAMPLE + "---\n",
                "x-defaults: &defaults {deadline: 180ms}\n" + SAMPLE.replace("deadline: 180ms", "<<: *defaults"),
                expected.formatJson().replace(",", ",\n\t").replace("{", "{\n\t"))) {
            assertThat(PoolFile.parseYaml(text)).as(text).isEqualTo(expected);
        }
        Charset legacyCharset = Charset.forName("windows-1252");
        assertThat(PoolFile.parseYaml(
                        SAMPLE.replace("a comment", "Prüfung – neu").getBytes(legacyCharset)))
                .isEqualTo(expected);
        assertThatThrownBy(() ->
                        PoolFile.parseYaml(SAMPLE.replace("manual", "prüf").getBytes(legacyCharset)))
                .hasMessageContaining("models[receipt-triage].fallback is 'pr\uFFFDf-review'");
    }

    @Test
    void errorNamesTabIndentation() {
        assertThatThrownBy(() -> PoolFile.parseYaml(SAMPLE.replace("  - name", "\t- name")))
                .hasMessageContaining("indented with tabs");
    }

    @Test
    void emptyApprovedDigestsOverrideTheActiveDigest() {
        ModelPolicy model = PoolFile.parseYaml("models: [{name: a, approved_digests: [], active_digest: '"
                        + FIRST_DIGEST + "', quota: {rate: 3}}]")
                .models()
                .getFirst();
        assertThat(model.getApprovedList()).isEmpty();
        assertThat(model.getActiveDigest()).isEmpty();
    }

    @Test
    void resolvesAnchorsAndMergeKeys() {
        List<ModelPolicy> models = PoolFile.parseYaml("""
                models:
                  - &base {name: a, approved_digests: [], fallback: &queue manual, quota: {rate: 3}}
                  - {<<: *base, name: b, fallback: *queue}
                """).models();
        assertThat(models.getLast())
                .isEqualTo(models.getFirst().toBuilder().setName("b").build());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            deadline:         | dedline:              | models[receipt-triage] has the unknown key 'dedline'; the keys are name, priority
            burst: 900        | burst: 0              | models[receipt-triage].quota.burst is 0; expected a number from 1 to 1000000000
            rate: 0.5         | rate: -1              | models[small].quota.rate is -1; expected a number from 0
            rate: 0.5         | rate: .nan            | models[small].quota.rate is NaN
            rate: 0.5         | rate: 1,000           | models[small].quota has the unknown key 0
            rate: 0.5         | burst: 5              | models[small].quota.rate is required
            180ms             | 180                   | models[receipt-triage].deadline: duration '180' is not a number with a unit
            180ms             | 2h                    | deadline is '2h'; expected 1ms to 1h
            deadline: 180ms   | ""                    | deadline is required for priority critical
            512MiB            | 512X                  | memory: size '512X'
            replicas: 160     | replicas: 1.5         | reserve.replicas is 1.5; expected a whole number from 1
            max_replicas: 400 | max_replicas: 100     | max_replicas is 100; expected at least reserve.replicas, which is 160
            name: small       | name: receipt-triage  | models[1].name is 'receipt-triage', which an earlier model has
            name: small       | name: a/b             | models[1].name is 'a/b'; expected 1 to 128 letters
            name: small       | name: 007             | models[1].name is 7; expected a string
            priority: critical| priority: high        | priority is 'high'; expected one of critical, standard, bulk
            active_digest:    | fallback:             | duplicate key fallback
            active_digest:    | Fallback:             | duplicate key 'fallback'
            active_digest:    | "#"                   | active_digest is required with 2 approved digests
            [sha256:9f        | [sha256:              | models[receipt-triage].approved_digests: digest 'sha256:9f
            manual-review     | prüfung               | fallback is 'prüfung'; expected 1 to 256 printable ASCII
            revision: 7       | revision: [7          | invalid YAML
            """)
    void errorsNameTheFieldTheValueAndTheLimit(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> PoolFile.parseYaml(SAMPLE.replace(original, replacement)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void refusesDocumentsThatAreNoPool() {
        for (String text : List.of(
                "",
                "{}",
                "[]",
                "null",
                "{\"models\": null}",
                "{\"models\": []} {}",
                "{\"models\": [], \"models\": []}",
                "[".repeat(100_000),
                "models: &a [*a]",
                "models: []\n---\nmodels: []")) {
            assertThatThrownBy(() -> PoolFile.parseYaml(text)).isInstanceOf(InvalidInputException.class);
            assertThatThrownBy(() -> PoolFile.parseJson(text.getBytes(UTF_8)))
                    .isInstanceOf(InvalidInputException.class);
        }
    }

    @Test
    void diffListsEachChange() {
        String edited = SAMPLE.replace(FIRST_DIGEST + ", ", "")
                .replace("burst: 900", "burst: 90")
                .replace("max_replicas: 400", "")
                .replace("small", "tiny");
        assertThat(PoolDiff.describeChanges(
                        PoolFile.parseYaml(SAMPLE).models(),
                        PoolFile.parseYaml(edited).models()))
                .containsExactly(
                        "~ receipt-triage: revoke " + FIRST_DIGEST,
                        "~ receipt-triage: quota.burst 900 -> 90",
                        "~ receipt-triage: max_replicas 400 -> (unset)",
                        "+ tiny: add model, approve [" + FIRST_DIGEST + "]",
                        "- small: remove model, revoke [" + FIRST_DIGEST + "]");
    }

    @Test
    void repeatedMergeKeyIsRefused() {
        String pool =
                "x-a: &a {quota: {rate: 1}}\nx-b: &b {quota: {rate: 2}}\nmodels: [{name: m, approved_digests: [], %s}]";

        assertThatThrownBy(() -> PoolFile.parseYaml(pool.formatted("<<: *a, <<: *b")))
                .hasMessageContainingAll("duplicate key <<", "line 3");
        assertThat(PoolFile.parseYaml(pool.formatted("reserve: {<<: {slots: 0}}, <<: [*b, *a]"))
                        .models()
                        .getFirst()
                        .getQuotaRate())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"// a", "{} {}", "{\"models\": [NaN]}", "{\"models\": [", "{\"models\": [}", "[+1]", "", "[01]"})
    void jsonErrorNamesNoParserOption(String text) {
        assertThatThrownBy(() -> PoolFile.parseJson(text.getBytes(UTF_8)))
                .message()
                .startsWith("invalid JSON: ")
                .doesNotContain("`", "Feature", "REDACTED");
    }

    @Test
    void pastedSpacesAreAcceptedAndInvisibleCharactersAreNamed() {
        String text = "models:\n\u00a0 - {name:\u00a0a, approved_digests: [], quota: {rate: 1}}";
        assertThat(PoolFile.parseYaml(text).models().getFirst().getName()).isEqualTo("a");
        assertThatThrownBy(() -> PoolFile.parseYaml(text.replace("name", "name\u200b")))
                .hasMessageContaining("'name<U+200B>'");
    }

    @Test
    void missingFileIsDescribedInWords() {
        assertThatThrownBy(() -> PoolFile.readFile(Path.of("/absent.yaml")))
                .hasMessage("cannot read pool file /absent.yaml: no such file: /absent.yaml");
    }

    @Test
    void unquotedNumberKeepsItsTextAsALabelAndItsValueAsAQuantity() {
        String digest = "sha256:" + "a".repeat(64);
        PoolFile pool = PoolFile.parseYaml("""
                x-rack: &rack {rack: 010}
                models:
                  - {name: a, quota: {rate: 010}, approved_digests: [%1$s], worker_selector: *rack,
                     version_labels: {007: %1$s, 7: %1$s, 0x1F: %1$s}}
                """.formatted(digest));
        ModelPolicy model = pool.models().getFirst();

        assertThat(model.getVersionLabelsMap()).containsOnlyKeys("007", "7", "0x1F");
        assertThat(model.getWorkerSelectorMap()).containsEntry("rack", "010");
        assertThat(model.getQuotaRate()).isEqualTo(10);
        assertThat(PoolFile.parseYaml(pool.formatYaml())).isEqualTo(pool);
    }

    @Test
    void versionIsALabelOrTheUniquePrefixOfADigest() {
        String first = "sha256:abcdef0" + "0".repeat(57);
        String second = "sha256:abcdef1" + "0".repeat(57);
        String revoked = "sha256:" + "f".repeat(64);
        PoolFile pool = PoolFile.parseYaml("""
                models:
                  - {name: a, quota: {rate: 1}, approved_digests: [%1$s, %2$s], active_digest: %1$s,
                     version_labels: {1: %1$s, V7: %2$s, old: %3$s}}
                """.formatted(first, second, revoked));
        ModelPolicy model = pool.models().getFirst();

        assertThat(List.of("1", "V7", "ABCDEF1", "sha256:abcdef0", "abcdef", "v7", "old", ""))
                .map(version -> ModelVersions.resolveVersion(model, version))
                .containsExactly(first, second, second, first, "abcdef", "v7", "old", "");
        assertThat(PoolFile.parseYaml(pool.formatYaml())).isEqualTo(pool);
    }
}
