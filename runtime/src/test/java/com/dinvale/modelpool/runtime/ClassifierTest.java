package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.ParameterRecords;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassifierTest {
    private static Tensor classify(Classifier classifier, Tensor output, long classCount) {
        byte[] records = ParameterRecords.encodeParameters(
                List.of(new Parameter(Parameter.Scope.OUTPUT, "y", Parameter.CLASSIFICATION, classCount)));
        return classifier
                .classifyOutputs(List.of(output), ByteBuffer.wrap(records), Arena.ofAuto())
                .getFirst();
    }

    private static List<String> listTexts(Tensor tensor) {
        List<String> texts = new ArrayList<>();
        for (ByteBuffer data = tensor.getData().order(ByteOrder.LITTLE_ENDIAN); data.hasRemaining(); ) {
            byte[] text = new byte[data.getInt()];
            data.get(text);
            texts.add(new String(text, UTF_8));
        }
        return texts;
    }

    @Test
    void eachRowHasItsBestClassesWithTheirLabels(@TempDir Path directory) throws IOException {
        Files.writeString(Files.createDirectory(directory.resolve("labels")).resolve("y.txt"), "\uFEFFcafé\r\ntaxi");
        ByteBuffer scores = ByteBuffer.allocate(24).order(ByteOrder.LITTLE_ENDIAN);
        scores.asFloatBuffer().put(new float[] {0.25f, 0.25f, 0.5f, Float.NaN, -1, -2});

        Tensor result = classify(
                Classifier.readLabels(directory, List.of("y")),
                new Tensor("y", DataType.FP32, new long[] {2, 3}, scores),
                2);

        assertThat(result.getShape()).containsExactly(2, 2);
        assertThat(listTexts(result))
                .containsExactly("0.500000:2", "0.250000:0:café", "-1.000000:1:taxi", "-2.000000:2");
    }

    @Test
    void vectorIsOneRowAndLimitsTheClassCount() {
        Tensor scores = new Tensor("y", DataType.UINT8, new long[] {2}, ByteBuffer.wrap(new byte[] {7, (byte) 200}));

        assertThat(listTexts(classify(Classifier.WITHOUT_LABELS, scores, 5))).containsExactly("200:1", "7:0");
    }

    @Test
    void integerScoresAreNotRounded() {
        ByteBuffer data = ByteBuffer.allocate(24).order(ByteOrder.LITTLE_ENDIAN);
        data.asLongBuffer().put(new long[] {1L << 53, (1L << 53) + 1, -1});

        assertThat(listTexts(
                        classify(Classifier.WITHOUT_LABELS, new Tensor("y", DataType.INT64, new long[] {3}, data), 3)))
                .containsExactly("9007199254740993:1", "9007199254740992:0", "-1:2");
        assertThat(listTexts(
                        classify(Classifier.WITHOUT_LABELS, new Tensor("y", DataType.UINT64, new long[] {3}, data), 2)))
                .containsExactly("18446744073709551615:2", "9007199254740993:1");
    }

    @Test
    void manyClassesAreSortedOutsideTheHeap() {
        byte[] scores = new byte[1000];
        new Random(1).nextBytes(scores);
        Tensor output = new Tensor("y", DataType.INT8, new long[] {scores.length}, ByteBuffer.wrap(scores));
        List<String> expected = IntStream.range(0, scores.length)
                .boxed()
                .sorted(Comparator.comparingInt(index -> -scores[index]))
                .map(index -> scores[index] + ":" + index)
                .toList();

        for (int classCount : new int[] {1, 2, 7, 500, 1000}) {
            Tensor result = classify(Classifier.WITHOUT_LABELS, output, classCount);

            assertThat(listTexts(result)).isEqualTo(expected.subList(0, classCount));
            assertThat(result.getData().isDirect()).isTrue();
        }
    }

    @Test
    void textHasNoClasses() {
        assertThatThrownBy(() -> classify(Classifier.WITHOUT_LABELS, Tensor.createBytes("y", new byte[1]), 1))
                .hasMessageContaining("classification needs numbers");
    }
}
