package io.tidewater.core.protocol;

import io.tidewater.core.Level;
import io.tidewater.core.Token;
import org.jspecify.annotations.Nullable;

/**
 * The final answer to a status call.
 *
 * @param level that of the batch if it is written, and else that of the fence. It is at least replicated
 * @param token if written: covers the batch
 * @param nextSequence the producer's next free sequence
 * @param generation what its writes must carry from now on
 */
public record WriteStatus(
        boolean written, @Nullable Level level, @Nullable Token token, long nextSequence, int generation) {}
