package io.tidewater.core.protocol;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.core.Checksums;
import io.tidewater.core.Level;
import io.tidewater.core.Since;
import io.tidewater.core.Token;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One SQL statement.
 *
 * @param params values for {@code $1}, {@code $2} and so on: null, Boolean, a Number, byte[], LocalDate, LocalTime, LocalDateTime,
 *     Instant, UUID, a String, which takes the type that it meets, or a List of those
 * @param after the result includes at least these rows
 * @param at if not empty, the result is read at exactly this cut
 * @param level for INSERT
 * @param since the tables of these cuts are read only from there on
 * @param follow if given, the result is read at this stage's watermark, once that has passed {@code since}
 * @param changes whether it also reads the rows that have gone since then, and each row has a {@code _sign}
 * @param withoutErased whether a read that an ERASE has taken rows from gives its other rows, in place of CUT_EXPIRED
 * @param withoutExpired the same for retention
 * @param sequence if given, the statement takes effect once, however often it is sent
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
        @Nullable Level follow,
        boolean changes,
        boolean withoutErased,
        @Since(7) boolean withoutExpired,
        @Since(7) @Nullable ProducerSequence sequence) {
    private static final int MAX_DECIMAL_DIGITS = 38;

    public QueryRequest {
        since = List.copyOf(since);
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
        this(sql, params, after, at, staleOk, level, timeoutMillis, List.of(), null, false, false, false);
    }

    /** A statement without a sequence. */
    public QueryRequest(
            String sql,
            List<@Nullable Object> params,
            List<Token> after,
            List<Token> at,
            boolean staleOk,
            Level level,
            int timeoutMillis,
            List<Token> since,
            @Nullable Level follow,
            boolean changes,
            boolean withoutErased,
            boolean withoutExpired) {
        this(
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
                null);
    }

    public QueryRequest withSequence(@Nullable ProducerSequence value) {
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
                value);
    }

    /** Of its text and parameters, by which a retry is recognized. It is stored, so it must stay the same in later releases. */
    public int checksum() {
        ByteBuf bytes = Unpooled.buffer();
        RequestCodec.writeStatement(this, bytes);
        return Checksums.crc32c(bytes.nioBuffer());
    }

    /** Likewise, and of the cuts that it was told to read between. Without any, it is the {@link #checksum}. */
    public int checksumWithCuts() {
        ByteBuf bytes = Unpooled.buffer();
        RequestCodec.writeStatement(this, bytes);
        if (!at.isEmpty() || !since.isEmpty()) {
            for (List<Token> tokens : List.of(at, since)) {
                bytes.writeInt(tokens.size());
                tokens.forEach(token -> bytes.writeInt(token.bytes().length).writeBytes(token.bytes()));
            }
            bytes.writeBoolean(changes);
        }
        return Checksums.crc32c(bytes.nioBuffer());
    }

    /** The same with what is left of its time, for a request that began at this reading of the monotonic clock. */
    public QueryRequest begunAt(long nanos) {
        long leftMillis = timeoutMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
        return new QueryRequest(
                sql,
                params,
                after,
                at,
                staleOk,
                level,
                (int) Math.max(0, leftMillis),
                since,
                follow,
                changes,
                withoutErased,
                withoutExpired,
                sequence);
    }

    /** Whether it reads all rows up to a fresh cut, and asks for nothing else of its cut but its tokens. */
    public boolean readsFreshly() {
        return at.isEmpty() && since.isEmpty() && follow == null && !staleOk && !changes && sequence == null;
    }

    public QueryRequest mapParams(UnaryOperator<@Nullable Object> change) {
        List<@Nullable Object> changed = new ArrayList<>(params);
        changed.replaceAll(change);
        return withStatement(sql, changed);
    }

    public QueryRequest withStatement(String text, List<@Nullable Object> values) {
        return new QueryRequest(
                text,
                values,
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

    /**
     * The number with a scale that a DECIMAL can have.
     *
     * @throws IllegalArgumentException if no DECIMAL holds all of its digits
     */
    public static BigDecimal asDecimal(BigDecimal number) {
        BigDecimal shortest = digitsOf(number) > MAX_DECIMAL_DIGITS ? number.stripTrailingZeros() : number;
        if (digitsOf(shortest) > MAX_DECIMAL_DIGITS) {
            throw new IllegalArgumentException(
                    "a DECIMAL has at most %s digits; round it, or pass a double".formatted(MAX_DECIMAL_DIGITS));
        }
        return shortest.setScale(Math.max(0, shortest.scale()));
    }

    private static long digitsOf(BigDecimal number) {
        return Math.max(0, (long) number.precision() - number.scale()) + Math.max(0, number.scale());
    }
}
