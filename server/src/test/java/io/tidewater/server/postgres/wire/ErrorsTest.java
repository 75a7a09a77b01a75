package io.tidewater.server.postgres.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import org.junit.jupiter.api.Test;

class ErrorsTest {
    @Test
    void aCallThatBrokeOffLeavesAWriteInDoubtButNotARead() {
        Problem broken =
                Problem.of(ErrorCode.UNAVAILABLE, "The connection closed").withOutcome(Outcome.UNKNOWN);
        TidewaterException ofRead = catchThrowableOfType(
                TidewaterException.class,
                () -> Errors.whileReading(() -> {
                    throw broken.toException();
                }));

        assertThat(Errors.of(broken).state()).isEqualTo(SqlState.COMPLETION_UNKNOWN);
        assertThat(Errors.of(ofRead.problem()).state()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    }

    @Test
    void aRequestThatHasWrittenIsNotAskedToRetry() {
        assertThat(SqlState.INSUFFICIENT_RESOURCES
                        .error("Busy")
                        .notToBeRepeated()
                        .state())
                .isEqualTo(SqlState.COMPLETION_UNKNOWN);
        assertThat(SqlState.OUT_OF_MEMORY.error("Full").notToBeRepeated().state())
                .isEqualTo(SqlState.COMPLETION_UNKNOWN);
    }
}
