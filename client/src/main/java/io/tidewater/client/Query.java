package io.tidewater.client;

import io.tidewater.core.Level;
import io.tidewater.core.Token;
import io.tidewater.core.batch.Utf8;
import io.tidewater.core.protocol.ProducerSequence;
import io.tidewater.core.protocol.QueryRequest;
import java.lang.reflect.Array;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One SQL statement and how to run it. It never changes: each method returns a copy. */
public final class Query {
    /** Any other statement may change something. A comment that nests, or that a lone CR ends, is not looked behind. */
    private static final Pattern READ = Pattern.compile(
            "(?:[\\s(]|--[^\\r\\n]*+\\r?\\n|/\\*(?:(?!/\\*|\\*/).)*+\\*/)*+"
                    + "(?:select|with|from|values|table|pivot|unpivot|explain|show|describe|desc)\\b",
            Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

    private final String sql;
    private final List<@Nullable Object> params;
    private List<Token> after = List.of();
    private List<Token> at = List.of();
    private List<Token> since = List.of();
    private @Nullable Level follow;
    private boolean changes;
    private boolean withoutErased;
    private boolean withoutExpired;
    private boolean staleOk;
    private Level level = Level.REPLICATED;
    private @Nullable Duration timeout;
    private @Nullable ProducerSequence sequence;

    private Query(String sql, List<@Nullable Object> params) {
        this.sql = sql;
        this.params = params;
    }

    /**
     * The parameters are {@code $1}, {@code $2} and so on. Each has the SQL type of its class, but a string or a UUID takes the type that it
     * meets. A collection, or an array other than {@code byte[]}, is a list.
     */
    public static Query of(String sql, @Nullable Object... params) {
        @Nullable Object[] plain = new Object[params.length];
        for (int index = 0; index < params.length; index++) {
            plain[index] = toParameter(params[index]);
        }
        return new Query(whole(sql), Collections.unmodifiableList(Arrays.asList(plain)));
    }

    public String sql() {
        return sql;
    }

    /** The parameters as they are sent. */
    public List<@Nullable Object> params() {
        return params;
    }

    /** The result includes at least the rows of these tokens. */
    public Query after(Token... tokens) {
        Query copy = copy();
        copy.after = plus(after, tokens);
        return copy;
    }

    /** The result is read at exactly these cuts, which must cover every table read. */
    public Query at(Token... tokens) {
        Query copy = copy();
        copy.at = plus(at, tokens);
        return copy;
    }

    /** The tables of these cuts are read only from there on. */
    public Query since(Token... tokens) {
        Query copy = copy();
        copy.since = plus(since, tokens);
        return copy;
    }

    /** Waits up to half of the timeout for rows of this level after {@link #since}, and reads up to its watermark. */
    public Query follow(Level value) {
        Query copy = copy();
        copy.follow = value;
        return copy;
    }

    /**
     * {@link #since} and {@link #follow} also give the rows that have been replaced. The hidden column {@code _sign} is -1 for those,
     * and 1 for new rows.
     */
    public Query changes() {
        Query copy = copy();
        copy.changes = true;
        return copy;
    }

    /** A read {@link #at} or {@link #since} a cut from before an ERASE gives its other rows, in place of CUT_EXPIRED. */
    public Query withoutErased() {
        Query copy = copy();
        copy.withoutErased = true;
        return copy;
    }

    /** A read {@link #at} or {@link #since} a cut gives the rows that retention has left, in place of CUT_EXPIRED. */
    public Query withoutExpired() {
        Query copy = copy();
        copy.withoutExpired = true;
        return copy;
    }

    /** A partition that cannot be reached is read at an older position and listed in {@link QueryResult#behind}. */
    public Query staleOk() {
        Query copy = copy();
        copy.staleOk = true;
        return copy;
    }

    /** The level at which an INSERT is acknowledged. */
    public Query level(Level value) {
        Query copy = copy();
        copy.level = value;
        return copy;
    }

    /**
     * Makes a statement that changes rows take effect once, so that the client can send it again until it has an answer. If it fails with an unknown outcome,
     * {@link Table#status(String, long, int)} settles it. Sequences count from 0 in each table, and no open {@link Producer} may have this ID.
     *
     * @param generation 0, or the one that the last status call gave
     */
    public Query once(String producerId, long number, int generation) {
        Query copy = copy();
        copy.sequence = new ProducerSequence(producerId, number, generation, 0, 0);
        return copy;
    }

    /** The same for a producer that no status call has fenced. */
    public Query once(String producerId, long number) {
        return once(producerId, number, 0);
    }

    /**
     * Ties a statement that takes effect {@linkplain #once once} to a {@linkplain Table#id table}, whichever has the name by then. A client does
     * that by itself, so this is for a retry from another process.
     */
    public Query onTable(long tableId) {
        if (sequence == null) {
            throw new IllegalStateException("Call once() first");
        }
        Query copy = copy();
        copy.sequence = sequence.inTable(tableId);
        return copy;
    }

    @Nullable
    ProducerSequence sequence() {
        return sequence;
    }

    /** Replaces the client's timeout. */
    public Query timeout(Duration value) {
        Query copy = copy();
        copy.timeout = value;
        return copy;
    }

    Duration timeoutOr(Duration otherwise) {
        return timeout == null ? otherwise : timeout;
    }

    boolean onlyReads() {
        return READ.matcher(sql).lookingAt();
    }

    QueryRequest toRequest(int timeoutMillis) {
        return new QueryRequest(
                sql,
                params,
                after,
                at,
                staleOk,
                level,
                timeoutMillis,
                since,
                follow,
                changes,
                withoutErased,
                withoutExpired,
                sequence);
    }

    @Override
    public String toString() {
        return params.isEmpty() ? sql : sql + " with " + params;
    }

    private Query copy() {
        Query copy = new Query(sql, params);
        copy.after = after;
        copy.at = at;
        copy.since = since;
        copy.follow = follow;
        copy.changes = changes;
        copy.withoutErased = withoutErased;
        copy.withoutExpired = withoutExpired;
        copy.staleOk = staleOk;
        copy.level = level;
        copy.timeout = timeout;
        copy.sequence = sequence;
        return copy;
    }

    private static List<Token> plus(List<Token> tokens, Token[] more) {
        return tokens.isEmpty()
                ? List.of(more)
                : Stream.concat(tokens.stream(), Stream.of(more)).toList();
    }

    private static String whole(String text) {
        if (!Utf8.canEncode(text)) {
            throw new IllegalArgumentException("A string has half of a surrogate pair");
        }
        return text;
    }

    private static @Nullable Object toParameter(@Nullable Object value) {
        List<@Nullable Object> elements;
        if (value instanceof Collection<?> collection) {
            elements = new ArrayList<>(collection);
        } else if (value != null && value.getClass().isArray() && !(value instanceof byte[])) {
            elements = new ArrayList<>();
            for (int index = 0; index < Array.getLength(value); index++) {
                elements.add(Array.get(value, index));
            }
        } else {
            return toSingle(value);
        }
        elements.replaceAll(Query::toSingle);
        return Collections.unmodifiableList(elements);
    }

    private static @Nullable Object toSingle(@Nullable Object value) {
        return switch (value) {
            case null -> null;
            case BigDecimal number -> QueryRequest.asDecimal(number);
            case Boolean _, Number _, byte[] _, LocalDate _, LocalTime _, LocalDateTime _, Instant _ -> value;
            case String text -> whole(text);
            case OffsetDateTime time -> time.toInstant();
            case ZonedDateTime time -> time.toInstant();
            case Temporal _, UUID _ -> value.toString();
            default ->
                throw new IllegalArgumentException(
                        "A %s cannot be a parameter".formatted(value.getClass().getName()));
        };
    }
}
