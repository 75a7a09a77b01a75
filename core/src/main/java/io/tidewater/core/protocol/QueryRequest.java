package io.tidewater.core.protocol;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidewater.core.Level;
import io.tidewater.core.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One SQL statement.
 *
 * @param params values for {@code $1}, {@code $2} and so on: null, Boolean, a Number, String or byte[]
 * @param after the result includes at least these rows
 * @param at if not empty, the result is read at exactly this cut
 * @param level for INSERT
 * @param since the tables of these cuts are read only from there on
 * @param follow if given, the result is read at this stage's watermark, once that has passed {@code since}
 */
public record QueryRequest(
        String sql,
        List<@Nullable Object> params,
        List<Token> after,
        List<Token> at,
        boolean staleOk,
        Level level,
        int timeoutMillis,
        List<Token> since,
        @Nullable Level follow) {
    public QueryRequest {
        // A client of an earlier release sends none.
        since = List.copyOf(requireNonNullElse(since, List.of()));
        requireNonNull(sql, "sql");
        requireNonNull(params, "params");
        after = List.copyOf(after);
        at = List.copyOf(at);
        requireNonNull(level, "level");
    }

    public QueryRequest(
            String sql,
            List<@Nullable Object> params,
            List<Token> after,
            List<Token> at,
            boolean staleOk,
            Level level,
            int timeoutMillis) {
        this(sql, params, after, at, staleOk, level, timeoutMillis, List.of(), null);
    }

    /** The same with what is left of its time, for a request that began at this reading of the monotonic clock. */
    public QueryRequest begunAt(long nanos) {
        long leftMillis = timeoutMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
        return new QueryRequest(sql, params, after, at, staleOk, level, (int) Math.max(0, leftMillis), since, follow);
    }

    /** Whether it reads all rows up to a fresh cut, and asks for nothing else of its cut but its tokens. */
    public boolean readsFreshly() {
        return at.isEmpty() && since.isEmpty() && follow == null && !staleOk;
    }

    public QueryRequest mapParams(UnaryOperator<@Nullable Object> change) {
        List<@Nullable Object> changed = new ArrayList<>(params);
        changed.replaceAll(change);
        return new QueryRequest(sql, changed, after, at, staleOk, level, timeoutMillis, since, follow);
    }
}
