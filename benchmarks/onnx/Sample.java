import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A request and its expected FP32 output, as models.py has written them. */
record Sample(List<Input> inputs, String outputName, float[] expected, double tolerance) {
    record Input(String name, String datatype, long[] shape, ByteBuffer contents) {}

    static List<Sample> readSamples(Path file) throws IOException {
        List<Sample> samples = new ArrayList<>();
        for (String line : Files.readAllLines(file)) {
            JsonNode sample = JsonMapper.shared().readTree(line);
            List<Input> inputs = sample.path("inputs")
                    .valueStream()
                    .map(input -> new Input(
                            input.path("name").asString(),
                            input.path("datatype").asString(),
                            input.path("shape").valueStream().mapToLong(JsonNode::asLong).toArray(),
                            readBytes(input.path("contents"))))
                    .toList();
            FloatBuffer values = readBytes(sample.path("expected")).asFloatBuffer();
            float[] expected = new float[values.remaining()];
            values.get(expected);
            samples.add(new Sample(
                    inputs, sample.path("output").asString(), expected, sample.path("tolerance").asDouble()));
        }
        return samples;
    }

    private static ByteBuffer readBytes(JsonNode base64) {
        return ByteBuffer.wrap(base64.binaryValue()).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Compares every element. */
    LoadGenerator.Outcome checkOutput(ByteBuffer contents) {
        return checkOutput(contents.order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer());
    }

    LoadGenerator.Outcome checkOutput(FloatBuffer actual) {
        boolean correct = actual.remaining() == expected.length;
        for (int index = 0; correct && index < expected.length; index++) {
            correct = Math.abs(actual.get(index) - expected[index]) <= tolerance;
        }
        return correct ? LoadGenerator.Outcome.CORRECT : LoadGenerator.Outcome.WRONG;
    }
}
