package io.tidewater.sql.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.spi.sql.Access;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RunningQueryTest {
    @Test
    void onlyAQueryThatNamedItsCutIsToldThatItHasExpired() {
        assertThat(overtakenByRetention(List.of(Token.of(1, 0, 1)))).isEqualTo(ErrorCode.CUT_EXPIRED);
        assertThat(overtakenByRetention(List.of())).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void anInsertThatRetentionOvertakesKeepsItsOutcome() {
        QueryRequest request = new QueryRequest(
                "INSERT INTO u FROM t", List.of(), List.of(), List.of(), false, Level.REPLICATED, 1_000);
        Problem expired =
                Problem.of(ErrorCode.CUT_EXPIRED, "Retention has removed rows").withOutcome(Outcome.NOT_WRITTEN);

        Problem told = new RunningQuery("id", request, Access.ALL, Instant.EPOCH)
                .blameless(expired.toException())
                .problem();

        assertThat(told.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(told.outcome()).isEqualTo(Outcome.NOT_WRITTEN);
    }

    @Test
    void aLookupKeepsItsTimeoutIfItsOwnWorkOrItsCallerHasUsedTheTime() {
        assertThat(timedOut(_ -> {})).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(timedOut(query -> {
                    query.noteResultReady();
                    query.noteRowsAskedFor();
                }))
                .isEqualTo(ErrorCode.UNAVAILABLE);

        assertThat(timedOut(RunningQuery::noteResultReady)).isEqualTo(ErrorCode.TIMEOUT);
        assertThat(timedOut(query -> query.addRows(1))).isEqualTo(ErrorCode.TIMEOUT);
        assertThat(timedOut(query -> query.start(true))).isEqualTo(ErrorCode.TIMEOUT);
        assertThat(timedOut(query -> query.noteLookup(() -> false))).isEqualTo(ErrorCode.TIMEOUT);
    }

    private static ErrorCode timedOut(Consumer<RunningQuery> steps) {
        QueryRequest request =
                new QueryRequest("FROM t", List.of(), List.of(), List.of(), false, Level.REPLICATED, 3_600_000);
        RunningQuery query = new RunningQuery("id", request, Access.ALL, Instant.EPOCH);
        query.noteLookup(() -> true);
        steps.accept(query);
        return query.blameless(new TidewaterException(ErrorCode.TIMEOUT, "Late"))
                .code();
    }

    private static ErrorCode overtakenByRetention(List<Token> at) {
        QueryRequest request = new QueryRequest("FROM t", List.of(), List.of(), at, false, Level.REPLICATED, 1_000);
        RunningQuery query = new RunningQuery("id", request, Access.ALL, Instant.EPOCH);
        TidewaterException expired = new TidewaterException(ErrorCode.CUT_EXPIRED, "Retention has removed rows");
        query.end(expired);
        return query.reasonOr(expired).code();
    }
}
