package com.dinvale.modelpool.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.runtime.Linux;
import com.dinvale.modelpool.runtime.ProcessTree;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpareProcessTest {
    private static final String HEADER = "{\"compute_ms\": 1, \"load_ms\": 0, \"compute\": \"wait\"}";

    private WorkerFixture worker;
    private ModelPolicy.Builder model;

    @BeforeEach
    void startWorker(@TempDir Path directory) throws IOException {
        worker = new WorkerFixture(directory, 2);
        model = worker.createModel("model", HEADER);
    }

    @AfterEach
    void stopWorker() {
        worker.close();
    }

    private static void waitForExit(ProcessHandle spare) {
        WorkerFixture.waitUntil("the exit of the spare", () -> !spare.isAlive());
    }

    private void assertServes(String name) {
        worker.sendRequest(name, Tensor.createBytes("input", new byte[3]))
                .join()
                .requireOutput();
    }

    @Test
    void loadTakesTheSpareOfItsKindAndAnotherFollows(@TempDir Path directory) throws IOException {
        ProcessHandle spare = worker.startSpare(model);

        worker.loadModel(
                WorkerFixture.createModel("other-kind", OnnxModels.writeLookup(directory.resolve("other-kind")))
                        .setRuntime("onnx")
                        .setMemoryBytes(128 << 20));
        assertThat(worker.hasSpares()).isTrue();
        worker.loadModel(model);
        assertServes("model");
        WorkerFixture.waitUntil("the next spare", worker::hasSpares);
        assertThat(worker.listProcesses()).hasSize(3).contains(spare);

        worker.evictModel("model");
        waitForExit(spare);
        assertThat(worker.hasSpares()).isTrue();
    }

    @Test
    void spareGetsThePriorityOfACriticalModel() {
        assumeTrue(worker.isolation.canPromoteThreads());
        ProcessHandle spare = worker.startSpare(model);
        assertThat(ProcessTree.readFile(spare.pid(), "oom_score_adj").strip()).isEqualTo("1000");
        assertThat(readNice(spare)).isEqualTo(10);

        worker.loadModel(model.setPriority(Priority.CRITICAL));

        WorkerFixture.waitUntil("the critical rank", () -> readNice(spare) <= 0);
        assertThat(ProcessTree.readFile(spare.pid(), "oom_score_adj"))
                .isEqualTo(ProcessTree.readFile(ProcessHandle.current().pid(), "oom_score_adj"));
    }

    private static int readNice(ProcessHandle process) {
        return Integer.parseInt(ProcessTree.readFile(process.pid(), "stat").split(" ", -1)[18]);
    }

    @Test
    void onnxModelTakesItsSpare(@TempDir Path directory) throws IOException {
        ModelPolicy.Builder square = WorkerFixture.createModel(
                        "square", OnnxModels.writeSquare(directory.resolve("square")))
                .setRuntime("onnx")
                .setMemoryBytes(64 << 20);
        ProcessHandle spare = worker.startSpare(square);

        worker.loadModel(square);

        worker.evictModel("square");
        waitForExit(spare);
    }

    @Test
    void stoppedSpareFailsNoLoad() {
        ProcessHandle spare = worker.startSpare(model);
        Linux.sendSignal(spare.pid(), Linux.SIGSTOP);
        WorkerFixture.waitUntil("the stop", () -> ProcessTree.isStopped(ProcessTree.readFile(spare.pid(), "status")));

        worker.loadModel(model);

        assertServes("model");
        waitForExit(spare);
        WorkerFixture.waitUntil("the next spare", worker::hasSpares);
    }

    @Test
    void spareGivesItsMemoryToALoadOfAnotherKind() throws IOException {
        ProcessHandle spare = worker.startSpare(model);
        worker.availableBytes = 64 << 20;

        worker.startLoad(worker.createModel("large", HEADER).setMemoryBytes(64 << 20));

        waitForExit(spare);
        assertThat(worker.hasSpares()).isFalse();
    }
}
