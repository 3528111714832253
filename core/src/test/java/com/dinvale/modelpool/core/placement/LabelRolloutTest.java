package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.RolloutFixture.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.pool.ModelVersions;
import com.dinvale.modelpool.core.placement.SimulatedGateway.Reply;
import com.dinvale.modelpool.core.placement.SimulatedWorker.Behavior;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A label that moves together with the active digest follows the rollout. All requests name that label. */
class LabelRolloutTest {
    private static final String LABEL = "stable";

    private final RolloutFixture fixture = new RolloutFixture(1);

    @BeforeEach
    void startLabelledModel() {
        fixture.behaviorsByDigest.put("failing", Behavior.FAILING);
        fixture.startModel(4, 3, 2, 20);
        fixture.editModel("approve", model -> model.putVersionLabels(LABEL, FIRST));
        fixture.pool.advanceSeconds(1);
        fixture.requestedVersion = LABEL;
    }

    private void deployVersion(String digest, String label, String expectedPhase) {
        fixture.startRollout(digest, label);
        fixture.waitForPhase(expectedPhase);
        fixture.pool.advanceSeconds(2);
    }

    private String resolveLabel(String label) {
        return ModelVersions.resolveVersion(fixture.getPolicy(), label);
    }

    @Test
    void labelKeepsServingThroughAHaltAndMovesWithTheNextCompleteRollout() {
        deployVersion("failing", LABEL, "halted");
        fixture.editModel("set", model -> model.setFallback("later"));
        assertThat(fixture.collectResultDigests()).containsExactly(FIRST);

        deployVersion("good", LABEL, "complete");
        assertThat(fixture.collectResultDigests()).containsExactly("good");
        assertThat(resolveLabel(LABEL)).isEqualTo("good");
        assertThat(fixture.replies).allMatch(Reply::isSuccess);
    }

    @Test
    void labelReturnsWithAnUndo() {
        deployVersion("good", LABEL, "complete");
        fixture.undoRollout();
        fixture.waitForPhase("complete");
        fixture.pool.advanceSeconds(2);

        assertThat(fixture.collectResultDigests()).containsExactly(FIRST);
    }

    @ParameterizedTest
    @CsvSource({"failing, halted", "good, complete"})
    void labelReturnsWhenItsNewDigestIsRevoked(String digest, String phase) {
        deployVersion(digest, LABEL, phase);
        fixture.revokeDigest(digest);

        assertThat(fixture.getPolicy().getVersionLabelsMap()).containsEntry(LABEL, FIRST);
        assertThat(fixture.collectResultDigests()).contains(FIRST);
    }

    @Test
    void labelReturnsByTwoVersionsAfterAnUndoAndARevocation() {
        deployVersion("second", LABEL, "complete");
        deployVersion("third", LABEL, "complete");
        fixture.undoRollout();
        fixture.waitForPhase("complete");
        fixture.revokeDigest("second");
        fixture.waitForPhase("complete");

        assertThat(fixture.collectResultDigests()).containsExactly(FIRST);
    }

    @Test
    void labelKeepsServingThroughARolloutBesideAHeldCanary() {
        fixture.holdCanary("other", 20);
        fixture.pool.advanceSeconds(5);
        deployVersion("good", LABEL, "complete");

        assertThat(fixture.replies).allMatch(Reply::isSuccess);
        assertThat(fixture.replies).extracting(Reply::digest).containsOnly(FIRST, "good");
    }

    @Test
    void failingVersionFailsNoRequestBesideAHeldCanary() {
        fixture.holdCanary("other", 20);
        fixture.pool.advanceSeconds(5);

        fixture.startRollout("failing", LABEL);

        assertThat(fixture.collectReplies(60).stream()
                        .filter(reply -> !reply.isSuccess())
                        .count())
                .as("failed requests beside the held canary")
                .isZero();
    }

    @Test
    void failingVersionFailsNoRequestWithoutAVersionBesideAHeldCanary() {
        fixture.requestedVersion = "";
        fixture.holdCanary("other", 20);
        fixture.pool.advanceSeconds(5);

        fixture.startRollout("failing", LABEL);

        assertThat(fixture.collectReplies(60)).allMatch(Reply::isSuccess);
    }

    @Test
    void labelGetsNoResultFromADigestThatItHasNeverNamed() {
        deployVersion("failing", LABEL, "halted");
        fixture.holdCanary("other", 50);
        assertThat(fixture.collectResultDigests()).containsExactly(FIRST);

        fixture.startRollout("other");
        assertThat(resolveLabel(LABEL)).isEqualTo(FIRST);
    }

    @Test
    void newLabelNamesOnlyItsOwnDigest() {
        fixture.requestedVersion = "";
        deployVersion("failing", "2", "halted");
        assertThat(resolveLabel("2")).isEqualTo("failing");

        fixture.startRollout("good", "2");
        assertThat(resolveLabel("2")).isEqualTo("good");
    }

    @Test
    void labelThatMovesWithoutAnActivationMovesAtOnce() {
        deployVersion("failing", LABEL, "halted");
        fixture.editModel("approve", model -> model.putVersionLabels(LABEL, FIRST));
        fixture.editModel("approve", model -> model.putVersionLabels(LABEL, "failing"));

        assertThat(resolveLabel(LABEL)).isEqualTo("failing");
    }
}
