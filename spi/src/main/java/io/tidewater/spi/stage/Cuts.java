package io.tidewater.spi.stage;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.Laggard;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.spi.sql.Access;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Turns a query's tokens into the cut that it reads. */
public interface Cuts {
    /**
     * A cut in which every position is replicated, with the partitions that were read at an older position.
     *
     * @param lostStarts whether the tokens held only {@linkplain Token#withoutStarts without their start records}
     */
    record Chosen(Cut cut, List<Laggard> behind, boolean lostStarts) {
        public Chosen(Cut cut, List<Laggard> behind) {
            this(cut, behind, false);
        }
    }

    /**
     * With {@code at} tokens, exactly their cut; otherwise all that was replicated before this call, and at least the
     * {@code after} tokens. Tokens of other tables are ignored, unless their table no longer exists. It fails with
     * POSITION_LOST, INVALID_TOKEN, CUT_EXPIRED, or UNAVAILABLE naming a partition.
     */
    CompletableFuture<Chosen> choose(
            long tableId, List<Token> after, List<Token> at, boolean staleOk, Deadline deadline);

    /**
     * Completes once the tokens' rows of this table are known to be replicated, and fails as {@link #choose} does. It asks only their
     * own partitions' leaders.
     */
    default CompletableFuture<?> requireSurvived(long tableId, List<Token> tokens, Deadline deadline) {
        return choose(tableId, tokens, List.of(), false, deadline);
    }

    /**
     * The tokens as {@link #choose} takes them for this table: one from before a restore may name its rows by other positions. It
     * fails with POSITION_LOST if one has rows or a schema version of another {@linkplain io.tidewater.spi.cluster.History history}.
     */
    default CompletableFuture<List<Token>> admit(List<Token> tokens, long tableId, Deadline deadline) {
        return CompletableFuture.completedFuture(tokens);
    }

    /** The token as a client gets it, with its history and {@linkplain Token#lastRows last rows}. It does not fail, and seldom waits. */
    default CompletableFuture<Token> forClient(Token token) {
        return CompletableFuture.completedFuture(token);
    }

    /** The position of the last row before each of these start records. It fails with UNAVAILABLE if nobody can name one now. */
    default CompletableFuture<List<Long>> lastRowsBefore(List<Token.Mark> starts) {
        return forClient(new Token(starts, List.of()))
                .thenApply(Token::lastRows)
                .thenApply(known -> starts.stream()
                        .map(start -> Optional.ofNullable(known.get(start))
                                .orElseThrow(() -> new TidewaterException(
                                        ErrorCode.UNAVAILABLE,
                                        "Neither the replicas of partition %s nor the store can tell now which rows it has had"
                                                .formatted(start.partition()))))
                        .toList());
    }

    /** Whether a log or an edit has ever brought the table a row. It reads none. */
    default CompletableFuture<Boolean> hasHadRows(long tableId, Deadline deadline) {
        return choose(tableId, List.of(), List.of(), false, deadline)
                .thenCompose(chosen -> forClient(Token.of(List.of(chosen.cut()))))
                .thenApply(token -> token.withoutStarts(token.lastRows()).cuts().stream()
                        .flatMapToLong(cut -> LongStream.of(cut.positions()))
                        .anyMatch(position -> position != 0));
    }

    /**
     * A stage's watermark, as soon as it has rows or a DELETE beyond the start, or else as it stands when the wait ends.
     * A caller that loses interest completes the result, which ends the asking.
     */
    CompletableFuture<Cut> watermarkBeyond(
            long tableId, String stage, @Nullable Cut start, Deadline wait, Deadline deadline);

    /** Completes once the stage has passed every position in the tokens. */
    CompletableFuture<Void> await(List<Token> tokens, String stageName, Access access, Deadline deadline);

    /** The retention floors that a new cut would have. */
    default CompletableFuture<Floors> floors(long tableId, Deadline deadline) {
        return choose(tableId, List.of(), List.of(), true, deadline)
                .thenApply(chosen -> chosen.cut().floors());
    }

    CompletableFuture<Watermarks> watermarks(long tableId, Deadline deadline);

    /** Waits until all that the table's logs have accepted is durable, even if it is dropped. False if some leader cannot tell its end. */
    default CompletableFuture<Boolean> makeAllDurable(long tableId, Deadline deadline) {
        throw new UnsupportedOperationException();
    }

    /** It needs feature level 7. */
    default EditCommits editCommits() {
        throw new UnsupportedOperationException();
    }

    /** Begins to keep such rows out of all later cuts. It needs feature level 6, and fails once the table has another schema version. */
    default KeyHold hold(long tableId, int schemaVersion, HeldKeys keys, Deadline deadline) {
        throw new UnsupportedOperationException();
    }
}
