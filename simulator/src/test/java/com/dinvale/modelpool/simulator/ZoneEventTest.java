package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.ZoneExperiment.INVOICE;
import static com.dinvale.modelpool.simulator.ZoneExperiment.RECEIPT;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class ZoneEventTest {
    /** With 12 workers, a zone has one or two exclusive slots, and at first no replica for the invoices. */
    @Test
    void requestsOfASmallPoolStayInTheirZones() {
        ZoneExperiment experiment = new ZoneExperiment(0.03, 1);
        experiment.advanceTo(15);
        assertThat(experiment.computeCrossingShare(0, 15)).isLessThan(0.1);
    }

    @Test
    @ExpectedFailure(journal = "full-small-pool-crosses-zones.md", message = "share of the bytes that cross zones")
    void requestsOfASmallPoolStayInTheirZonesDuringTheSurge() {
        ZoneExperiment experiment = new ZoneExperiment(0.03, 1);
        experiment.advanceTo(4);
        experiment.startSurge();
        experiment.advanceTo(20);
        assertThat(experiment.computeCrossingShare(10, 20))
                .as("share of the bytes that cross zones")
                .isLessThan(0.1);
    }

    /** The scenario {@code month-end-zones} with 40 workers, and with shorter phases. */
    @Test
    void requestsStayInTheirZonesAndSurviveTheStallAndTheLossOfOne() {
        ZoneExperiment experiment = new ZoneExperiment(0.1, 1);
        experiment.advanceTo(4);
        experiment.startSurge();
        experiment.advanceTo(16);
        assertThat(experiment.computeCrossingShare(0, 16)).isLessThan(0.1);

        experiment.stallLeaderZone(22);
        experiment.cutLeaderZone(37);
        assertThat(experiment.listSeconds(RECEIPT, 0, 36)).allMatch(second -> second.computeP99Millis() <= 180);
        assertThat(experiment.computeGoodput(INVOICE, 32, 35)).isGreaterThan(0.9 * experiment.computeInvoiceBound());
    }
}
