package com.dinvale.modelpool.api.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("NullAway.Init") // JUnit sets the field.
class FormatDetectorTest {
    @TempDir
    Path directory;

    /** Each file is {@code NAME} or {@code NAME=CONTENT}. */
    private Path writeFiles(String files) throws IOException {
        for (String file : files.split(" ", -1)) {
            String[] parts = file.split("=", 2);
            Path path = directory.resolve("files").resolve(parts[0]);
            Files.createDirectories(path.resolve("..").normalize());
            Files.writeString(path, parts.length == 1 ? "text" : parts[1].translateEscapes(), ISO_8859_1);
        }
        return directory.resolve("files");
    }

    private Path runCommand(String command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder("sh", "-c", command)
                .directory(directory.resolve("files").toFile())
                .start();
        assertThat(process.waitFor()).isZero();
        return directory.resolve("archive");
    }

    private static List<String> listEntries(Path archive) throws IOException {
        List<String> entries = new ArrayList<>();
        ArchiveReader.visitEntries(ByteSource.ofFile(archive), entry -> {
            if (entry.type() == ArchiveEntry.Type.FILE) {
                try (InputStream input = entry.content().openStream()) {
                    entries.add(entry.name() + "=" + new String(input.readAllBytes(), ISO_8859_1));
                }
            } else if (entry.type() != ArchiveEntry.Type.DIRECTORY) {
                entries.add(entry.name() + " " + entry.type() + " " + entry.linkTarget());
            }
        });
        return entries;
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "config.pbtxt a/b/1/model.onnx a/b/1/._model.onnx|ONNX|a/b/1/model.onnx",
                "onnx/model.onnx onnx/model_quantized.onnx config.json|ONNX|onnx/model.onnx",
                "other.onnx a/b/model.onnx|ONNX|other.onnx",
                "other.onnx previous/model.onnx|ONNX|other.onnx",
                "fraud.joblib=\\200\\4 previous/model.joblib=\\200\\4|PICKLE|fraud.joblib",
                "fraud.joblib=\\200\\4 .venv/lib/model.py|PICKLE|fraud.joblib",
                ".cache/model.onnx .environment|ONNX|.cache/model.onnx",
                "MLmodel=model_code_path:\\s/a/b/model.py model.py|MLFLOW|MLmodel",
                "MLmodel=model_code_path:\\s/a/b/my_model.py model.py|PYTHON_CLASS|model.py",
                "model.onnx source/model.py|ONNX|model.onnx",
                "model.onnx model.py|PYTHON_CLASS|model.py",
                "a/modelpool.json a/model.py|PROGRAM|a/modelpool.json",
                "MLmodel artifacts/model.onnx model.pkl=\\200\\4|MLFLOW|MLmodel",
                "triton_config.json 1/model.py|TRITON|triton_config.json",
                "README xgboost-model={\"learner\":{}}|XGBOOST|xgboost-model",
                "a/booster.txt=tree\\nversion=v4|LIGHTGBM|a/booster.txt",
                "model.joblib=\\200\\4 scaler.joblib=\\200\\4 .git/objects/ab=x\\1|PICKLE|model.joblib"
            })
    void directoryAndItsArchivesHaveTheSameModel(String files, ModelFormat format, String name) throws Exception {
        DetectedModel expected = new DetectedModel(format, name);
        assertThat(FormatDetector.inspectPath(writeFiles(files)).selectModel(null))
                .isEqualTo(expected);
        for (String command : List.of("tar czf ../archive .", "python3 -m zipfile -c ../archive .")) {
            assertThat(FormatDetector.inspectPath(runCommand(command)).selectModel(null))
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "1/model.onnx 2/model.onnx|a directory with 2 models (1/model.onnx, 2/model.onnx); expected 1",
                "MLmodel|with an MLflow model (MLmodel), which needs runtime python, not onnx",
                "a.txt model.h5=\\211HDF|without a model (it has model.h5, which is an HDF5 file"
            })
    void problemNamesTheFiles(String files, String expected) throws IOException {
        assertThat(FormatDetector.inspectPath(writeFiles(files)).findProblem("onnx"))
                .contains(expected);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "\\10\\11\\22\\7pytorch|ONNX",
                "{\"key\": \"a\", \"compute_ms\": 1}\\n|SYNTHETIC",
                "{\"learner\":{\"feature_names\":[\"compute_ms\"]}}|XGBOOST",
                "{L\\0\\0\\0\\0\\0\\0\\0\\7learner|XGBOOST",
                "import numpy\\n\\nclass Model:|PYTHON_SOURCE",
                "version https://git-lfs.github.com/spec/v1|GIT_LFS",
                "<!DOCTYPE html>|MARKUP",
                "\\3757zXZ|XZ",
                "{\"a\": 1}|JSON",
                "\\1\\2\\3|UNKNOWN"
            })
    void typeFollowsFirstBytes(String content, FileType expected) {
        assertThat(FileType.detectType(content.translateEscapes().getBytes(ISO_8859_1)))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"gnu", "pax"})
    void tarKeepsLongNamesAndLinks(String format) throws Exception {
        String name = "d".repeat(120) + "/" + "f".repeat(120);
        writeFiles(name + "=content");
        Path archive = runCommand("ln %1$s hard && ln -s %1$s soft && tar --format=%2$s -cf ../archive %1$s hard soft"
                .formatted(name, format));
        assertThat(listEntries(archive))
                .containsExactly(name + "=content", "hard HARD_LINK " + name, "soft SYMBOLIC_LINK " + name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"booster.json model.joblib", "model.json pipeline.joblib"})
    void boosterBesideAPickleIsAmbiguous(String names) throws IOException {
        Path files = writeFiles(names.replace(".json", ".json={\"learner\"").replace(".joblib", ".joblib=\\200\\4"));

        assertThat(FormatDetector.inspectPath(files).findProblem(null))
                .contains("with 2 models")
                .contains(names.split(" ", -1));
    }

    @Test
    void orderAndLinksOfAnArchiveDoNotChangeItsModel() throws Exception {
        writeFiles("scaler.pkl=\\200\\4 a/current.pkl=\\200\\4");
        Path archive = runCommand(
                "mkdir b && touch $(seq -f b/%g 70) && ln -s a/current.pkl model.pkl && tar cf ../archive a b *.pkl");

        for (Path path : List.of(archive, directory.resolve("files"))) {
            assertThat(FormatDetector.inspectPath(path).selectModel(null).name())
                    .isEqualTo("model.pkl");
        }
    }

    @Test
    void archiveThatBeginsWithAPytorchFileIsAnArchive() {
        String header = "PK\3\4" + "\0".repeat(26);

        assertThat(FileType.detectType((header + "model.pt" + header + "model/data.pklFB").getBytes(ISO_8859_1)))
                .isEqualTo(FileType.ZIP);
    }

    @Test
    void zipFromWindowsHasBackslashesAndLegacyEncoding() throws IOException {
        Path archive = directory.resolve("archive");
        try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(archive), Charset.forName("IBM437"))) {
            zip.putNextEntry(new ZipEntry("modèle\\labels.txt"));
            zip.write('a');
        }
        assertThat(listEntries(archive)).containsExactly("modèle/labels.txt=a");
    }

    @Test
    void unsupportedCompressionIsNamed() throws Exception {
        writeFiles("a");
        Path archive =
                runCommand("python3 -c \"import zipfile as z; z.ZipFile('../archive', 'w', z.ZIP_BZIP2).write('a')\"");
        assertThatThrownBy(() -> listEntries(archive)).hasMessageContaining("'a' is compressed with bzip2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "tar czf ../archive *",
                "tar --format=pax -b1 -cf ../archive *",
                "python3 -m zipfile -c ../archive *"
            })
    void damageGivesOnlyInputErrors(String command) throws Exception {
        writeFiles("a/model.onnx=" + "weights".repeat(200) + " b");
        Path archive = runCommand(command);
        byte[] intact = Files.readAllBytes(archive);
        Files.write(archive, Arrays.copyOf(intact, intact.length / 2));
        assertThatThrownBy(() -> listEntries(archive)).hasMessageContaining("truncated");
        Random random = new Random(1);
        for (int iteration = 0; iteration < 1000; iteration++) {
            byte[] damaged = intact.clone();
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
            Files.write(archive, damaged);
            try {
                listEntries(archive);
            } catch (InvalidInputException e) {
                assertThat(e).message().contains("archive").doesNotContain("null");
            }
        }
    }
}
