package com.dinvale.modelpool.testing;

import static com.dinvale.modelpool.testing.ExpectedFailureExtension.runTest;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
    @Test
    void expectedFailureAbortsTheTest() {
        assertThatThrownBy(() -> runTest(() -> fail("3 lost replies"), "slot-race.md", "lost replies"))
                .isInstanceOf(TestAbortedException.class);
    }

    @Test
    void otherFailureFailsTheTest() {
        assertThatThrownBy(() -> runTest(() -> fail("no port"), "slot-race.md", "lost replies"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("no port");
    }

    @Test
    void passFailsTheTest() {
        assertThatThrownBy(() -> runTest(() -> {}, "slot-race.md", "lost replies"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("the test passes");
    }

    @Test
    void missingJournalFileFailsTheTest() {
        assertThatThrownBy(() -> runTest(() -> fail("lost replies"), "absent.md", "lost replies"))
                .hasMessage("journal/bugs/absent.md does not exist");
    }
}
