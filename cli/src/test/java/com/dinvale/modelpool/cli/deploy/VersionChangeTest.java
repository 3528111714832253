package com.dinvale.modelpool.cli.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.cli.admin.RolloutState;
import com.dinvale.modelpool.cli.deploy.TritonConfig.VersionedStep;
import com.dinvale.modelpool.cli.deploy.VersionChange.PushedVersion;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The entries that {@code deploy} and {@code import} send. The digest of the version directory N is {@code dN}. */
class VersionChangeTest {
    private static final String MODEL = "scorer";

    private final Map<String, ModelPolicy> modelsByName = new HashMap<>();
    /** Fields that replace those of a complete rollout. */
    private final Map<String, ObjectNode> overridesByName = new HashMap<>();

    private ModelPolicy getModel(String name) {
        return modelsByName.getOrDefault(
                name, ModelPolicy.newBuilder().setName(name).build());
    }

    private ObjectNode getOverrides(String name) {
        return overridesByName.computeIfAbsent(name, _ -> JsonNodeFactory.instance.objectNode());
    }

    private RolloutState fetchRollout(String name) {
        return new RolloutState(JsonNodeFactory.instance
                .objectNode()
                .put("active_digest", getModel(name).getActiveDigest())
                .put("import_record", getModel(name).getImportRecord())
                .setAll(getOverrides(name)));
    }

    private ModelPolicy editModel(String name, UnaryOperator<ModelPolicy.Builder> edit) {
        modelsByName.put(name, edit.apply(getModel(name).toBuilder()).build());
        return Objects.requireNonNull(modelsByName.get(name));
    }

    private ModelPolicy importModel(String name, int maxBatchSize, List<VersionedStep> steps, int... numbers) {
        List<PushedVersion> versions = IntStream.of(numbers)
                .mapToObj(number -> new PushedVersion("d" + number, "d" + number, "", Integer.toString(number)))
                .toList();
        var source = new VersionChange.Source("onnx", versions, maxBatchSize, "", "", steps);
        return editModel(
                name,
                _ -> new VersionChange(getModel(name), source, this::fetchRollout, () -> 0).importVersions(false));
    }

    private ModelPolicy importVersions(int maxBatchSize, int... numbers) {
        return importModel(MODEL, maxBatchSize, List.of(), numbers);
    }

    private ModelPolicy deployDigest(String digest) {
        var source = new VersionChange.Source(
                "onnx", List.of(new PushedVersion(digest, digest, "", null)), null, "", "", List.of());
        return editModel(
                MODEL, _ -> new VersionChange(getModel(MODEL), source, this::fetchRollout, () -> 0).deployVersions());
    }

    @Test
    void repeatedImportKeepsAnUndoAndTheOperatorsBatching() {
        importVersions(0, 1);
        importVersions(0, 2);
        ModelPolicy undone =
                editModel(MODEL, model -> model.setActiveDigest("d1").setMaxBatchSize(8));

        assertThat(importVersions(0, 2)).isEqualTo(undone);
        assertThat(importVersions(32, 2)).isEqualTo(undone);
        assertThat(importVersions(32, 3))
                .extracting(ModelPolicy::getActiveDigest, ModelPolicy::getMaxBatchSize)
                .containsExactly("d3", 32);
    }

    @Test
    void importFollowsEveryChangeOfTheRepository() {
        importVersions(8, 1);
        assertThat(importVersions(8, 2, 1).getCanaryDigest()).isEqualTo("d1");
        assertThat(importVersions(8, 2).getCanaryDigest()).isEmpty();
        assertThat(importVersions(0, 2).getMaxBatchSize()).isZero();
        assertThat(importVersions(0, 1).getActiveDigest()).isEqualTo("d1");
    }

    @Test
    void importKeepsAnUndoFromBeforeTheUpgrade() {
        importVersions(0, 1);
        importVersions(0, 2);
        editModel(MODEL, model -> model.setActiveDigest("d1").clearImportRecord());

        assertThat(importVersions(0, 2).getActiveDigest()).isEqualTo("d1");
    }

    @ParameterizedTest
    @CsvSource({"old1, old1", "old2, d2"})
    void repackedVersionReplacesOnlyItselfAfterTheUpgrade(String activeDigest, String expectedDigest) {
        deployDigest("old1");
        deployDigest("old2");
        editModel(MODEL, model -> model.setActiveDigest(activeDigest).clearImportRecord());

        assertThat(importVersions(0, 2).getActiveDigest()).isEqualTo(expectedDigest);
        assertThat(importVersions(0, 2).getActiveDigest()).isEqualTo(expectedDigest);
    }

    @ParameterizedTest
    @CsvSource({"other, d1", "d1, later"})
    void firstImportOfADeployedModelActivatesOnlyANewDigest(String firstDigest, String expectedDigest) {
        deployDigest(firstDigest);
        deployDigest("later");

        assertThat(importVersions(0, 1).getActiveDigest()).isEqualTo(expectedDigest);
    }

    @Test
    void importKeepsAHigherVersionThatWasDeployedBeforeTheUpgrade() {
        importVersions(0, 1);
        deployDigest("fix");
        editModel(MODEL, ModelPolicy.Builder::clearImportRecord);

        assertThat(importVersions(0, 1).getActiveDigest()).isEqualTo("fix");
    }

    @Test
    void firstImportAfterTheUpgradeOnlyLowersTheBatchSize() {
        importVersions(32, 1);
        editModel(MODEL, ModelPolicy.Builder::clearImportRecord);
        assertThat(importVersions(0, 1).getMaxBatchSize()).isZero();

        editModel(MODEL, ModelPolicy.Builder::clearImportRecord);
        assertThat(importVersions(32, 1).getMaxBatchSize()).isZero();
        assertThat(importVersions(16, 1).getMaxBatchSize()).isEqualTo(16);
    }

    @Test
    void newVersionKeepsTheOperatorsRemovalOfBatching() {
        assertThat(importVersions(32, 1).getMaxBatchSize()).isEqualTo(32);
        assertThat(importVersions(32, 2).getMaxBatchSize()).isEqualTo(32);
        editModel(MODEL, ModelPolicy.Builder::clearMaxBatchSize);

        assertThat(importVersions(32, 3).getMaxBatchSize()).isZero();
    }

    @Test
    void importAfterAnUndoDoesNotInheritBatching() {
        importVersions(32, 1);
        importVersions(0, 2);
        editModel(MODEL, model -> model.setActiveDigest("d1").setMaxBatchSize(32));

        assertThat(importVersions(0, 3).getMaxBatchSize()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"32, 0", "0, 32"})
    void importAfterAHaltHasTheConfiguredBatching(int stableSize, int configuredSize) {
        importVersions(stableSize, 1);
        importVersions(configuredSize, 2);
        getOverrides(MODEL)
                .put("halted", true)
                .putObject("stable_version")
                .put("digest", "d1")
                .put("runtime", "onnx")
                .put("memory_bytes", 512)
                .put("memory_derived", false)
                .put("max_batch_size", stableSize);

        assertThat(importVersions(configuredSize, 3).getMaxBatchSize()).isEqualTo(configuredSize);
    }

    private ImportRecord importEnvironment(String label, String repositoryEnvironment, String environmentOption) {
        String environment = environmentOption.isEmpty() ? repositoryEnvironment : environmentOption;
        var version = new PushedVersion("d" + label, "d" + label, environment, label);
        var source = new VersionChange.Source(
                "python", List.of(version), 0, repositoryEnvironment, environmentOption, List.of());
        editModel(
                MODEL,
                _ -> new VersionChange(getModel(MODEL), source, this::fetchRollout, () -> 0).importVersions(false));
        return new ImportRecord(getModel(MODEL).getImportRecord());
    }

    @Test
    void recordKeepsTheOriginOfTheStableVersionsEnvironment() {
        importEnvironment("1", "first", "");
        getOverrides(MODEL).putObject("stable_version").put("digest", "d1");

        assertThat(importEnvironment("2", "", "").isRepositoryEnvironment("first"))
                .isTrue();
        assertThat(importEnvironment("3", "second", "").isRepositoryEnvironment("first"))
                .isTrue();
        assertThat(importEnvironment("4", "", "first").isRepositoryEnvironment("first"))
                .isFalse();
    }

    private static ApprovedArtifact createApproval(String digest, String environment) {
        ApprovedArtifact.Builder approval = ApprovedArtifact.newBuilder().setDigest(digest);
        approval.getEnvironmentBuilder().setDigest(environment);
        return approval.build();
    }

    @ParameterizedTest
    @CsvSource({
        "new, d2, unapproved, second",
        "d1, d2, unapproved, first",
        "d1, d2, d2, second",
        "d1, d1, unapproved, second"
    })
    void approvedFilesKeepTheirEnvironmentUnlessRepackedOrHalted(
            String sourceDigest, String activeDigest, String repackedDigest, String expected) throws IOException {
        ModelPolicy model = ModelPolicy.newBuilder()
                .addApproved(createApproval("d1", "first"))
                .addApproved(createApproval("d2", "second"))
                .setActiveDigest(activeDigest)
                .build();

        assertThat(DeploymentCommand.selectDefaultEnvironment(model, "d2", sourceDigest, _ -> repackedDigest))
                .isEqualTo(expected);
    }

    @Test
    void deploySkipsTheNumberOfARevokedVersion() {
        importVersions(0, 7);
        getOverrides(MODEL).put("highest_version_number", 8);

        assertThat(deployDigest("next").getVersionLabelsMap()).containsOnlyKeys("7", "9");
    }

    @Test
    void deployAfterAHaltStartsFromTheStableVersion() {
        deployDigest("stable");
        deployDigest("halted");
        editModel(MODEL, model -> model.setMaxBatchSize(32).setThreads(4).setMemoryBytes(1));
        getOverrides(MODEL)
                .put("halted", true)
                .putObject("stable_version")
                .put("digest", "stable")
                .put("runtime", "onnx")
                .put("memory_bytes", 512)
                .put("memory_derived", false)
                .put("max_batch_size", 0)
                .put("threads", 2);

        assertThat(fetchRollout(MODEL).getTargetDigest()).isEqualTo("stable");
        assertThat(deployDigest("next"))
                .extracting(ModelPolicy::getMemoryBytes, ModelPolicy::getMaxBatchSize, ModelPolicy::getThreads)
                .containsExactly(512L, 0, 2);
    }

    @Test
    void versionThatAServingEnsembleNamesStaysLoaded() {
        importVersions(0, 1);
        importModel("chain", 0, List.of(new VersionedStep(MODEL, "1")), 1);
        ImportRecord record = new ImportRecord(getModel(MODEL).getImportRecord());
        record.addEnsemble("chain");
        editModel(MODEL, model -> model.setImportRecord(record.formatText()));

        assertThat(importVersions(0, 2).getCanaryDigest()).isEqualTo("d1");
        assertThat(deployDigest("other").getCanaryDigest()).isEqualTo("d1");
        assertThat(importVersions(0, 3).getCanaryDigest()).isEqualTo("d1");

        importModel("chain", 0, List.of(new VersionedStep(MODEL, "3")), 2);
        editModel(MODEL, model -> model.setCanaryPercent(5));
        assertThatThrownBy(() -> importVersions(0, 4)).hasMessageContaining("'chain' names version 3");
        editModel(MODEL, model -> model.setCanaryPercent(0));
        assertThat(importVersions(0, 4).getCanaryDigest()).isEqualTo("d3");
    }
}
