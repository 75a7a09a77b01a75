package io.tidewater.sql.run;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.spi.sql.Access;
import io.tidewater.sql.run.NameResolver.Entry;
import io.tidewater.sql.statement.ParsedCommand.ObjectKind;
import java.util.regex.Pattern;

/**
 * The rules for a view that a caller reads by a right on that view alone. It is sealed: the caller gets its rows, and nothing else of what
 * it reads. See journal/rights-on-views.md.
 */
final class SealedViews {
    /** No condition moves past a limit. */
    private static final String BARRIER = " LIMIT " + (1L << 61);

    private static final Pattern DROPS_GROUPS = Pattern.compile("(?i)\\b(having|qualify)\\b");
    private static final Pattern MAY_DROP_ROWS = Pattern.compile(
            "(?is)\\b(where|having|qualify|join|limit|offset|fetch|distinct|except|intersect|(table)?sample|(un)?pivot)\\b"
                    + "|\\bfrom\\b.*,");

    private SealedViews() {}

    static String select(Entry view, boolean hasBarrier) {
        return "SELECT * FROM " + Identifiers.quote(view.name()) + (hasBarrier ? BARRIER : "");
    }

    /** False only if a reader's condition can meet no value that the view does not show. */
    static boolean mayHideRows(Entry view, NameResolver names) {
        if (view.kind() == ObjectKind.VIEW) {
            return DROPS_GROUPS.matcher(view.view().sql()).find();
        }
        return MAY_DROP_ROWS.matcher(view.plainView().sql()).find()
                || view.plainView().sources().stream()
                        .anyMatch(name -> names.findKnown(name)
                                .filter(source -> source.kind() == ObjectKind.TABLE)
                                .isEmpty());
    }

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
