package com.dinvale.modelpool.testing;

import static com.dinvale.modelpool.testing.ExpectedFailureExtension.runTest;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
    @Test
    void expectedFailureAbortsTheTest() {
        assertThatThrownBy(() -> runTest(() -> fail("3 lost replies"), "README.md", "lost replies"))
                .isInstanceOf(TestAbortedException.class);
    }

    @Test
    void otherFailureFailsTheTest() {
        assertThatThrownBy(() -> runTest(() -> fail("no port"), "README.md", "lost replies"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("no port");
    }

    @Test
    void passFailsTheTest() {
        assertThatThrownBy(() -> runTest(() -> {}, "README.md", "lost replies"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("the test passes");
    }

    @Test
    void missingJournalFileFailsTheTest() {
        assertThatThrownBy(() -> runTest(() -> fail("lost replies"), "absent.md", "lost replies"))
                .hasMessage("journal/absent.md does not exist");
    }
}
