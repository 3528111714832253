package com.dinvale.modelpool.cli.infer;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.client.InferenceRequest;
import com.dinvale.modelpool.gateway.frontend.codec.JsonCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequestFileTest {
    @Test
    void requestHasTheOutputsOfItsFile(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("request.json"), """
      {"inputs": [{"name": "x", "datatype": "INT8", "shape": [1], "data": [1]}], "outputs": [{"name": "explanation"}]}
      """);

        InferenceRequest request =
                InputFiles.readRequest(file, new JsonCodec("model", "", JsonCodec.WHOLE_BODY), Duration.ofSeconds(1));

        assertThat(request.outputNames()).containsExactly("explanation");
    }
}
