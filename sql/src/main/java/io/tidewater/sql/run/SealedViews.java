package io.tidewater.sql.run;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.spi.sql.Access;

/**
 * The rules for a view that a caller reads by a right on that view alone. It is sealed: the caller gets its rows, and nothing else of what
 * it reads. Its rows lie behind {@link io.tidewater.sql.plan.Barriers}. See journal/rights-on-views.md.
 */
final class SealedViews {
    private SealedViews() {}

    /** A token can be forged, and the difference between a sum at two cuts can be one row. */
    static void requirePresent(QueryRequest request, Access access) {
        if ((!request.at().isEmpty() && !access.readsAtGivenCut())
                || !request.since().isEmpty()
                || request.follow() != null
                || request.changes()) {
            throw refusal("at, since, changes or follow");
        }
    }

    static TidewaterException refusal(String what) {
        return new TidewaterException(ErrorCode.FORBIDDEN, "A right on a view alone does not allow " + what);
    }

    /** The same failure, without a text that could name a table or quote one of its values. */
    static TidewaterException concealed(TidewaterException failure) {
        ErrorCode code = failure.code();
        if (code == ErrorCode.UNAUTHENTICATED
                || code == ErrorCode.FORBIDDEN
                || String.valueOf(failure.getMessage())
                        .equals(RunningQuery.cancelled().getMessage())) {
            return failure;
        }
        return failure.problem()
                .withCode(code, "The read failed with %s. A right on a view alone does not show why".formatted(code))
                .toException();
    }
}
