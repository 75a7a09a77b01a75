package io.tidewater.core.protocol;

import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.Token;
import org.jspecify.annotations.Nullable;

/**
 * The final answer to a status call.
 *
 * @param level that of the batch if it is written, and else that of the fence. It is at least replicated
 * @param token if written: covers the batch
 * @param nextSequence the producer's next free sequence
 * @param generation the producer's latest, which its writes must carry from now on
 * @param incarnation a name for the cluster's, which changes with every restore. Nodes before release 0.4.0 give 0
 * @param held whether the latest generation was made by a call of the holder that asks
 * @param bookmark that of the producer's latest batch that had one
 */
public record WriteStatus(
        boolean written,
        @Nullable Level level,
        @Nullable Token token,
        long nextSequence,
        int generation,
        long incarnation,
        boolean held,
        @Nullable String bookmark) {
    /** A status call that fails has written nothing itself, but its caller would take {@code NOT_WRITTEN} for the batch's outcome. */
    public static Problem failure(Problem cause) {
        return cause.outcome() == Outcome.WRITTEN ? cause : cause.withOutcome(Outcome.UNKNOWN);
    }

    public WriteStatus withToken(Token other) {
        return new WriteStatus(written, level, other, nextSequence, generation, incarnation, held, bookmark);
    }

    public WriteStatus withLevel(Level reached) {
        return new WriteStatus(written, reached, token, nextSequence, generation, incarnation, held, bookmark);
    }
}
