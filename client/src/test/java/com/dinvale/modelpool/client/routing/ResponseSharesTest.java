package com.dinvale.modelpool.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseSharesTest {
    private final BufferBudget budget = new BufferBudget(256 << 20);

    private ResponseBuffer createResponse(String modelName, int mebibytes) {
        return new ResponseBuffer(budget, modelName, false, (long) mebibytes << 20);
    }

    /** Returns the responses that got their buffers. One more keeps waiting. */
    private List<ResponseBuffer> fillBuffers(String modelName, int mebibytes) {
        return Stream.generate(() -> createResponse(modelName, mebibytes))
                .takeWhile(ResponseBuffer::tryReserveFullLength)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8, 40, 80})
    void unreadResultsLeaveCapacityForAnotherModel(int mebibytes) {
        assertThat(fillBuffers("archive", mebibytes)).isNotEmpty();
        assertThat(createResponse("invoice", 56).tryReserveFullLength()).isTrue();
    }

    @Test
    void unreadLargeResultsLeaveCapacityForTheModelsMediumOnes() {
        fillBuffers("archive", 32);
        assertThat(createResponse("archive", 1).tryReserveFullLength()).isTrue();
    }

    @Test
    void mediumResultsPassAlthoughTheirModelsExceedTheirSharesForLargeOnes() {
        List<String> modelNames = List.of("archive", "archive", "invoice");
        assertThat(modelNames).allMatch(name -> createResponse(name, 58).tryReserveFullLength());
        assertThat(modelNames).allMatch(name -> createResponse(name, 1).tryReserveFullLength());
    }

    @Test
    void smallerResultsDoNotStarveALargerOneOfTheirModel() {
        ResponseBuffer first = createResponse("archive", 60);
        ResponseBuffer larger = createResponse("archive", 80);
        ResponseBuffer smaller = createResponse("archive", 10);
        assertThat(Stream.of(first, larger, smaller).map(ResponseBuffer::tryReserveFullLength))
                .containsExactly(true, false, false);
        first.release();
        assertThat(List.of(smaller, larger)).allMatch(ResponseBuffer::tryReserveFullLength);
    }

    @Test
    void releasedResponsesReturnTheWholeShare() {
        List<ResponseBuffer> responses =
                Stream.generate(() -> createResponse("archive", 8)).limit(30).toList();
        assertThat(responses).filteredOn(ResponseBuffer::tryReserveFullLength).hasSize(16);
        responses.forEach(ResponseBuffer::release);
        assertThat(fillBuffers("archive", 8)).hasSize(16);
    }
}
