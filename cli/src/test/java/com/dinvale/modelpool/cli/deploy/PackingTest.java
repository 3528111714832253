package com.dinvale.modelpool.cli.deploy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.format.ArchiveReader;
import com.dinvale.modelpool.api.format.ByteSource;
import com.dinvale.modelpool.api.format.ModelFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@code deploy} and {@code import} make of files, before they contact a cluster. */
@SuppressWarnings("NullAway.Init") // JUnit sets the field.
class PackingTest {
    private static final String ONNX = "\10\11\22\1a";

    private final Workspace workspace = new Workspace();

    @TempDir
    Path directory;

    private Path writeFile(String name, String content) throws IOException {
        Files.createDirectories(directory.resolve(name + "/..").normalize());
        return Files.writeString(directory.resolve(name), content, ISO_8859_1);
    }

    private static List<String> listNames(Path archive) throws IOException {
        List<String> names = new ArrayList<>();
        ArchiveReader.visitEntries(ByteSource.ofFile(archive), entry -> names.add(entry.name()));
        return names;
    }

    private Path packDirectory(String name) throws IOException {
        ZipPacker packer = new ZipPacker();
        packer.addPath("", directory.resolve(name), ZipPacker.Filter.GENERATED_AND_HIDDEN);
        return workspace.packFiles(packer);
    }

    private String readEntry(Deployment model, String name) throws IOException {
        return Files.readString(
                workspace.extractArchive(model.versions().getFirst().file()).resolve(name));
    }

    private Deployment convertModel(String config) throws IOException {
        writeFile("m/config.pbtxt", config);
        return TritonModel.convertModel("m", directory.resolve("m"), workspace);
    }

    @Test
    void directoryLosesItsSecretsAndTimesAndFollowsLinks() throws IOException {
        for (String name :
                List.of(".env", "pool/cluster.json", "pool/admin.token", "a/__pycache__/b.pyc", "a/.libs/c.so")) {
            writeFile("m/" + name, "text");
        }
        Path weights = writeFile("blobs/0a1b", ONNX);
        Files.createSymbolicLink(directory.resolve("m/model.onnx"), weights);

        Path first = packDirectory("m");
        Files.setLastModifiedTime(weights, FileTime.fromMillis(1));

        assertThat(listNames(first)).containsExactly("a/", "a/.libs/", "a/.libs/c.so", "model.onnx");
        assertThat(packDirectory("m")).hasSameBinaryContentAs(first);
    }

    @Test
    void repackingForAnEnvironmentKeepsEveryFile() throws IOException {
        List<String> names =
                List.of(".env", ".environment", ".git/HEAD", "model.py", "pool/admin.token", "pool/cluster.json");
        ZipPacker packer = new ZipPacker();
        for (String name : names) {
            packer.addPath(name, writeFile("m/" + name, name));
        }

        Path repacked = workspace.extractArchive(workspace.repackWithEnvironment(workspace.packFiles(packer), "0a"));

        assertThat(names).allSatisfy(name -> assertThat(repacked.resolve(name)).hasContent(name));
        assertThat(repacked.resolve(".environment_")).hasContent("0a");
    }

    @Test
    void repeatedEntryOfAnArchiveMustBeIdentical() throws Exception {
        writeFile("m/file", "first");
        String command = "ln -s file link && tar cf ../a.tar file link && tar rf ../a.tar file link"
                + " && cp ../a.tar ../b.tar && printf other >file && tar rf ../b.tar file";
        Process tar = new ProcessBuilder("sh", "-c", command)
                .directory(directory.resolve("m").toFile())
                .start();
        assertThat(tar.waitFor()).isZero();

        assertThat(workspace.extractArchive(directory.resolve("a.tar")).resolve("link"))
                .hasContent("first");
        assertThatThrownBy(() -> workspace.extractArchive(directory.resolve("b.tar")))
                .hasMessageContaining("'file' collides");
    }

    @Test
    void archiveInsideAnArchiveIsUnwrapped() throws IOException {
        writeFile("inner/model.onnx", ONNX);
        Files.copy(
                packDirectory("inner"),
                Files.createDirectory(directory.resolve("outer")).resolve("model.zip"));

        assertThat(listNames(workspace.unwrapArchive(packDirectory("outer")))).containsExactly("model.onnx");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "''|10",
                "version_policy { latest { num_versions: 2 } }|10 2",
                "version_policy: { specific: { versions: [1] versions: 2 } }|2 1",
                "version_policy < all < > >|10 2"
            })
    void versionPolicySelectsTheLabels(String config, String expectedLabels) throws IOException {
        for (String version : List.of("1", "2", "10", "011", "old")) {
            writeFile("m/" + version + "/model.onnx", ONNX + version);
        }

        Deployment model = convertModel(config);

        assertThat(model.versions()).map(Deployment.Version::label).containsExactly(expectedLabels.split(" ", -1));
        assertThat(model.versions().getFirst().file())
                .content(ISO_8859_1)
                .isEqualTo(ONNX + model.versions().getFirst().label());
        assertThat(model.notes()).hasSize(config.contains("all") ? 1 : 0);
    }

    @Test
    void everySettingWithoutAnEffectIsNamed() throws IOException {
        writeFile("m/1/net.onnx", ONNX);
        writeFile("m/1/other.onnx", ONNX);
        writeFile("m/1/weights.bin", "weights");
        writeFile("m/names.txt", "a");

        Deployment model = convertModel("""
                platform: 'onnxruntime_' "onnx"; default_model_filename: "net.onnx"  # {
                max_batch_size: 0x10
                input { name: "x" dims: -1 dims: 3 reshape: { shape: [-1, 1, 3] } format: FORMAT_NONE optional: f }
                output [ { name: "y" label_filename: "names.txt" }, ]
                dynamic_batching { preserve_ordering: True }
                optimization { future_setting: 1.5e-3 }
                parameters { key: "execution_mode" value { string_value: "1" } }
                """);

        assertThat(listNames(model.versions().getFirst().file()))
                .containsExactly("labels/y.txt", "model.onnx", ModelFormat.TRITON_RESHAPE_NAME, "weights.bin");
        assertThat(readEntry(model, ModelFormat.TRITON_RESHAPE_NAME))
                .isEqualTo("{\"input\":{\"x\":{\"dims\":[-1,-1,3],\"shape\":[-1,-1,1,3]}},\"output\":{}}");
        assertThat(model.maxBatchSize()).isEqualTo(16);
        assertThat(model.notes())
                .map(note -> note.split(" ", -1)[0])
                .containsExactly(
                        "input[x].format",
                        "dynamic_batching.preserve_ordering",
                        "optimization",
                        "parameters.execution_mode");
    }

    @Test
    void pythonModelKeepsItsFilesAndNamesItsEnvironment() throws IOException {
        for (String name : List.of(
                "1/model.py",
                "2/model.py",
                "2/.env",
                ".rates",
                ".git/HEAD",
                ".venv/pyvenv.cfg",
                "vocabulary.txt",
                "env.tar.gz")) {
            writeFile("m/" + name, "text");
        }
        String config = """
                backend: "python"\r
                max_batch_size: 8 dynamic_batching {}
                parameters: { key: "EXECUTION_ENV_PATH", value: { string_value: "$$TRITON_MODEL_DIRECTORY/env.tar.gz" } }
                """;
        Files.writeString(directory.resolve("m/config.pbtxt"), config, UTF_16);

        Deployment model = TritonModel.convertModel("m", directory.resolve("m"), workspace);

        assertThat(model.environment()).isEqualTo(directory.resolve("m/env.tar.gz"));
        assertThat(model.maxBatchSize()).isZero();
        assertThat(listNames(model.versions().getFirst().file()))
                .containsExactly(
                        ".rates",
                        "2/",
                        "2/.env",
                        "2/model.py",
                        "config.pbtxt",
                        ModelFormat.TRITON_CONFIG_NAME,
                        "vocabulary.txt");
        assertThat(model.notes()).contains("left out .venv");
        assertThat(readEntry(model, ModelFormat.TRITON_CONFIG_NAME)).contains("\"hidden_files_packed\":true");
    }

    @Test
    void environmentOutsideTheRepositoryMustBeGiven() throws IOException {
        writeFile("m/1/model.py", "text");

        Deployment model = convertModel("parameters { key: 'EXECUTION_ENV_PATH' value { string_value: '/opt/a' } }");

        assertThatThrownBy(() -> model.checkEnvironment("")).hasMessageContaining("'/opt/a', which is not a file in");
        model.checkEnvironment("0a");
    }

    @Test
    void filModelIsTheFileOfItsTypeAndKeepsItsParameters() throws IOException {
        writeFile("m/1/xgboost.json", "{\"learner\": {}}");
        writeFile("m/1/model.json", "{\"learner\": {}}");

        Deployment model = convertModel("""
                backend: "fil" max_batch_size: 8 dynamic_batching {}
                parameters { key: "model_type" value { string_value: "xgboost_json" } }
                parameters { key: "threshold" value { string_value: "0.9" } }
                """);

        assertThat(listNames(model.versions().getFirst().file()))
                .containsExactly("1/xgboost.json", ModelFormat.TRITON_CONFIG_NAME);
        assertThat(readEntry(model, ModelFormat.TRITON_CONFIG_NAME))
                .contains("\"threshold\":{\"string_value\":\"0.9\"}");
        assertThat(model.maxBatchSize()).isEqualTo(8);
        assertThat(model.notes()).isEmpty();
    }

    @Test
    void ensembleTakesLabelsAndBatchDimensionsFromItsSteps() throws IOException {
        writeFile("step/names.txt", "meals");
        writeFile(
                "step/config.pbtxt",
                "max_batch_size: 8 input { name: 'x' } output { name: 'z' label_filename: 'names.txt' }");

        Deployment model = convertModel("""
                output { name: "y" }
                ensemble_scheduling { step { model_name: "step" output_map { key: "z" value: "y" } } }
                """);

        assertThat(readEntry(model, "labels/y.txt")).isEqualTo("meals");
        assertThat(readEntry(model, ModelFormat.TRITON_CONFIG_NAME))
                .contains("\"step_models\":{\"step\":{\"max_batch_size\":8");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "sequence_batching { }|sequence_batching is not supported",
                "model_transaction_policy { decoupled: true }|decoupled is not supported",
                "model_transaction_policy { decoupled: 1 }|decoupled is not supported",
                "future_setting: 1|future_setting is not supported: it is an unknown key",
                "input { name: 'x' scale: 2 }|input[x].scale is not supported",
                "input { name: 'x' is_shape_tensor: true }|input[x].is_shape_tensor is not supported",
                "input { name: 'x' allow_ragged_batch: t }|input[x].allow_ragged_batch is not supported",
                "input { name: 'x' dims: 3 reshape { } }|expected the number of elements of dims [3]",
                "model_repository_agents { agents { name: 'a' } }|model_repository_agents is not supported",
                "runtime: 'model.py'|runtime 'model.py' is not supported",
                "parameters { key: 'scale' }|parameters.scale is not supported for the backend onnxruntime",
                "backend: 'fil' parameters { key: 'output_class' value { string_value: 'True' } }|expected true or false",
                "backend: 'fil' output { name: 'treeshap_output' }|output[treeshap_output] is not supported",
                "platform: 'tensorrt_plan'|backend tensorrt_plan is not supported",
                "max_batch_size: ${batch_size}|line 1 has '$', which begins a template variable",
                "max_batch_size: 1 max_batch_size: 2|max_batch_size is [1,2]; expected one whole number",
                "input [ { name: 'x' }|line 1 has the end of the file; expected ',' or ']'",
                "default_model_filename: '../config.pbtxt'|which is not a file in",
                "version_policy { specific { versions: 7 } }|selects none of the versions [1]"
            })
    void refusalNamesItsCause(String config, String expected) throws IOException {
        writeFile("m/1/model.onnx", ONNX);

        assertThatThrownBy(() -> convertModel(config))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expected);
    }
}
