package io.tidewater.sql.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.QueryRequest;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunningQueryTest {
    @Test
    void onlyAQueryThatNamedItsCutIsToldThatItHasExpired() {
        assertThat(overtakenByRetention(List.of(Token.of(1, 0, 1)))).isEqualTo(ErrorCode.CUT_EXPIRED);
        assertThat(overtakenByRetention(List.of())).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    private static ErrorCode overtakenByRetention(List<Token> at) {
        QueryRequest request = new QueryRequest("FROM t", List.of(), List.of(), at, false, Level.REPLICATED, 1_000);
        RunningQuery query = new RunningQuery("id", request, null, Instant.EPOCH);
        TidewaterException expired = new TidewaterException(ErrorCode.CUT_EXPIRED, "Retention has removed rows");
        query.end(expired);
        return query.reasonOr(expired).code();
    }
}
