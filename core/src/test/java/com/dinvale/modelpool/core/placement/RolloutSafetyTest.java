package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.TensorSpec;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A mistaken change of what replicas run halts, and the earlier replicas keep serving. */
class RolloutSafetyTest {
    private static final String MODEL = "model";

    private final SimulatedPool pool = new SimulatedPool(1);

    /** Tensors are written as {@code name:datatype:dimension...}, and separated by spaces. */
    private static ModelSignature parseSignature(String inputs, String outputs) {
        return ModelSignature.newBuilder()
                .addAllInputs(parseTensors(inputs))
                .addAllOutputs(parseTensors(outputs))
                .build();
    }

    private static List<TensorSpec> parseTensors(String text) {
        return Stream.of(text.split(" ", -1))
                .map(tensor -> List.of(tensor.split(":", -1)))
                .map(parts -> TensorSpec.newBuilder()
                        .setName(parts.get(0))
                        .setDatatype(parts.get(1))
                        .addAllShape(parts.stream().skip(2).map(Long::valueOf).toList())
                        .build())
                .toList();
    }

    private void startPool(int reserve, double rate) {
        pool.signaturesByDigest.putIfAbsent("model.0", parseSignature("x:FP32:-1:4", "y:FP32:-1"));
        pool.addWorkers(8, SimulatedPool.createSpec(2, 3072, 3));
        pool.addModels(
                pool.createModel(MODEL, reserve > 0 ? Priority.CRITICAL : Priority.STANDARD, 512, 20, reserve, reserve)
                        .setRuntime("onnx")
                        .setStandbyReplicas(1));
        pool.ratesByModel.put(MODEL, rate);
        pool.advanceSeconds(15);
        pool.waitUntilSettled();
    }

    private ModelView.RolloutState getRollout() {
        return pool.describeModel(MODEL).rollout();
    }

    /** Advances until the rollout has ended and the pool has settled, checking that the model stays served. */
    private String finishRollout() {
        assertThat(getRollout().phase()).isNotEqualTo("complete");
        double seconds = pool.advanceUntil(() -> {
            assertThat(pool.isReserveSatisfied(MODEL)).isTrue();
            assertThat(pool.listReady(MODEL)).isNotEmpty();
            return pool.planner.isSettled()
                    && List.of("complete", "halted").contains(getRollout().phase());
        });
        assertThat(seconds).isLessThan(60);
        return getRollout().phase();
    }

    @ParameterizedTest
    @CsvSource({
        "z:FP32:-1:4, y:FP32:-1, lacks the FP32 input 'x'",
        "x:FP64:-1:4, y:FP32:-1, lacks the FP32 input 'x'",
        "x:FP32:1:4, y:FP32:-1, shape",
        "x:FP32:-1, y:FP32:-1, shape",
        "x:FP32:-1:4, y:FP32:-1:2, shape of the FP32 output 'y'",
        "x:FP32:-1:4 mask:BOOL:-1, y:FP32:-1, new input 'mask'",
        "x:FP32:-1:4, z:FP32:-1, lacks the FP32 output 'y'"
    })
    void breakingSignatureHaltsWithoutAnyRequest(String inputs, String outputs, String reason) {
        startPool(2, 0);
        pool.signaturesByDigest.put("model.1", parseSignature(inputs, outputs));
        pool.startRollout(MODEL, "model.1");

        assertThat(finishRollout()).isEqualTo("halted");
        assertThat(getRollout().reason()).contains(reason);
        assertThat(pool.countReady(MODEL, "model.1")).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "bias:FP32:4, y:FP32:-1:2, complete",
        "bias:FP32:-1, y:FP32:8:2, complete",
        "other:FP32:4, y:FP32:-1:2, halted",
        "bias:FP32:5, y:FP32:-1:2, halted",
        "bias:FP32:4, y:FP32:-1:3, halted",
        "bias:FP32:4, y:FP32:-1:-1, halted"
    })
    void optionalInputsAndFixedOutputDimensionsMustStay(String optionalInputs, String outputs, String expectedPhase) {
        pool.signaturesByDigest.put(
                "model.0",
                parseSignature("x:FP32:-1:4", "y:FP32:-1:2").toBuilder()
                        .addAllOptionalInputs(parseTensors("bias:FP32:4"))
                        .setOptionalInputCount(1)
                        .build());
        startPool(2, 0);
        pool.signaturesByDigest.put(
                "model.1",
                parseSignature("x:FP32:-1:4", outputs).toBuilder()
                        .addAllOptionalInputs(parseTensors(optionalInputs))
                        .setOptionalInputCount(1)
                        .build());

        pool.startRollout(MODEL, "model.1");

        assertThat(finishRollout()).isEqualTo(expectedPhase);
    }

    @ParameterizedTest
    @CsvSource({"1, complete", "2, halted"})
    void optionalInputsBeyondTheListedOnesMustStayToo(int nextHash, String expectedPhase) {
        ModelSignature listed = parseSignature("x:FP32:-1:4", "y:FP32:-1").toBuilder()
                .setOptionalInputCount(1)
                .build();
        pool.signaturesByDigest.put(
                "model.0", listed.toBuilder().addUnlistedInputHashes(1).build());
        startPool(2, 0);
        pool.signaturesByDigest.put(
                "model.1", listed.toBuilder().addUnlistedInputHashes(nextHash).build());

        pool.startRollout(MODEL, "model.1");

        assertThat(finishRollout()).isEqualTo(expectedPhase);
    }

    /** The last two rows list only some of their optional inputs. */
    @ParameterizedTest
    @CsvSource({
        "x:FP32:-1:4, 1, complete",
        "x:FP32:-1:-1 bias:FP32:4, 2, complete",
        "x:FP64:-1:4, 1, halted",
        "x:FP32:-1:5, 1, halted",
        "bias:FP32:4, 1, halted",
        "bias:FP32:4, 100, complete",
        "x:FP64:-1:4, 100, halted"
    })
    void requiredInputMayBecomeOptional(String optionalInputs, int optionalInputCount, String expectedPhase) {
        startPool(2, 50);
        pool.signaturesByDigest.put(
                "model.1",
                ModelSignature.newBuilder()
                        .addAllOptionalInputs(parseTensors(optionalInputs))
                        .setOptionalInputCount(optionalInputCount)
                        .addAllOutputs(parseTensors("y:FP32:-1"))
                        .build());
        pool.startRollout(MODEL, "model.1");

        assertThat(finishRollout()).isEqualTo(expectedPhase);
    }

    @ParameterizedTest
    @CsvSource({"0, 7", "200, 5"})
    void canaryEndsSoonWithoutRequestsAndSoonerWithMany(double rate, double maxSeconds) {
        startPool(2, rate);
        pool.startRollout(MODEL, "model.1");

        assertThat(pool.advanceUntil(() -> getRollout().phase().equals("rolling")))
                .isLessThan(maxSeconds);
    }

    @Test
    void widerSignatureCompletesAndCanBeUndone() {
        startPool(2, 50);
        pool.signaturesByDigest.put("model.1", parseSignature("x:FP32:-1:-1", "y:FP32:-1 score:FP32:-1"));
        pool.startRollout(MODEL, "model.1");
        assertThat(finishRollout()).isEqualTo("complete");

        pool.updateModel(MODEL, model -> model.setActiveDigest("model.0").setPreviousDigest("model.1"));
        assertThat(finishRollout()).isEqualTo("complete");
        assertThat(pool.countReady(MODEL, "model.1")).isZero();
    }

    @Test
    void revokingTheEarlierDigestAcceptsANewSignature() {
        startPool(2, 50);
        pool.signaturesByDigest.put("model.1", parseSignature("z:FP32:-1:4", "y:FP32:-1"));
        pool.startRollout(MODEL, "model.1");
        assertThat(finishRollout()).isEqualTo("halted");

        pool.revokePrevious(MODEL);
        pool.waitUntilSettled();
        assertThat(getRollout().phase()).isEqualTo("complete");
        assertThat(pool.isReserveSatisfied(MODEL)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"2, 100, 0", "2, 100, 0.6", "2, 1, 0", "0, 100, 0", "0, 1, 0"})
    void digestThatRejectsEveryRequestHalts(int reserve, double rate, double invalidRatio) {
        pool.invalidRatio = invalidRatio;
        startPool(reserve, rate);
        pool.rejectingDigests.add("model.1");
        pool.startRollout(MODEL, "model.1");

        assertThat(finishRollout()).isEqualTo("halted");
        assertThat(pool.countReady(MODEL, "model.1")).isZero();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.05, 0.6, 1})
    void invalidRequestsOfAFaultyClientHaltNothing(double invalidRatio) {
        pool.invalidRatio = invalidRatio;
        startPool(4, 100);
        pool.startRollout(MODEL, "model.1");

        assertThat(finishRollout()).isEqualTo("complete");
    }

    @ParameterizedTest
    @CsvSource({"2, synthetic, 512", "2, onnx, 8", "0, synthetic, 512", "0, onnx, 8"})
    void mistakenRuntimeOrMemoryHaltsAlsoUnderANewLeader(int reserve, String runtime, long mebibytes) {
        startPool(reserve, 50);
        pool.loadable = model -> model.getRuntime().equals("onnx") && model.getMemoryBytes() == 512 << 20;
        pool.updateModel(
                MODEL,
                model -> model.setRuntime(runtime)
                        .setMemoryBytes(mebibytes << 20)
                        .setPreviousVersion(ReplicaVersion.newBuilder()
                                .setDigest("model.0")
                                .setRuntime("onnx")
                                .setMemoryBytes(512 << 20)));
        assertThat(finishRollout()).isEqualTo("halted");

        List.copyOf(pool.workersById.values()).forEach(worker -> pool.restartWorker(worker, 1));
        pool.replaceLeader(0.1);
        pool.advanceSeconds(30);
        assertThat(getRollout().phase()).isEqualTo("halted");
        assertThat(pool.isReserveSatisfied(MODEL)).isTrue();
        assertThat(pool.listReady(MODEL)).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 7, 8})
    void changeOfMemoryReplacesEveryReplica(int reserve) {
        startPool(reserve, 50);
        pool.updateModel(MODEL, model -> model.setMemoryBytes(768 << 20));

        assertThat(finishRollout()).isEqualTo("complete");
        assertThat(pool.listReady(MODEL)).allMatch(replica -> replica.getMemoryBytes() == 768 << 20);
        assertThat(pool.rejections).isEmpty();
    }

    @Test
    void versionThatNeverLoadedIsNotComplete() {
        pool.addWorkers(1, SimulatedPool.createSpec(2, 3072, 3));
        pool.addModels(
                pool.createModel(MODEL, Priority.STANDARD, 512, 20, 0, 0),
                pool.createModel("healthy", Priority.STANDARD, 512, 20, 0, 0));
        pool.unloadableDigests.add("model.0");
        pool.waitUntilSettled();
        assertThat(getRollout().phase()).isEqualTo("unloaded");

        pool.scheduler.scheduleRepeating(
                250_000_000, () -> List.of(MODEL, "healthy").forEach(pool.planner::requestReplica));
        pool.advanceSeconds(15);
        assertThat(getRollout().phase()).isEqualTo("failed");
        assertThat(getRollout().reason()).contains("invalid header");
        assertThat(pool.describeModel("healthy").rollout().phase()).isEqualTo("complete");
    }
}
