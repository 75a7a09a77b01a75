package io.tidewater.scan.batch;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.scan.engine.BatchStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One read that can join a batch.
 *
 * @param open the table, schema version and floors of its cut, whose positions the batch will find
 * @param window given if it is so large that it shares a batch only with reads that cost nothing more
 */
public record ReadRequest<S, P>(
        ReadSource<S, P> source,
        Cut open,
        S shape,
        ReadParameters parameters,
        @Nullable Window window,
        Remainder remainder) {
    /** Of reads with an equal key, the one with the least start is done, and its rows are {@linkplain ReadSource#narrow narrowed} for the others. */
    public record Window(Object key, long start) {}

    /** Scans, for this read alone, the ranges that its batch could not read. */
    public interface Remainder {
        /** It blocks. The rows have the same columns as the batch's, and null stands for none. */
        @Nullable
        BatchStream open(Cut cut, PositionRanges ranges, Deadline deadline);
    }

    /** Requests for which this is equal wait in one queue. */
    Object queueKey() {
        return List.of(source, open, shape);
    }
}
