package io.tidewater.scan.engine.duck;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.scan.engine.QueryErrors;
import org.junit.jupiter.api.Test;

class DuckErrorsTest {
    @Test
    void aBugOfDuckDbIsNotBlamedOnTheStatement() {
        TidewaterException bug = DuckErrors.of("INTERNAL Error: Failed to bind column reference\n\nStack Trace:");

        assertThat(bug.code()).isEqualTo(ErrorCode.INTERNAL);
        assertThat(bug).hasMessageEndingWith("column reference").matches(QueryErrors::isDueToSql);
        assertThat(DuckErrors.of("Invalid Input Error: INTERNAL").code()).isEqualTo(ErrorCode.INVALID_SQL);
    }
}
