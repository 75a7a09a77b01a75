package io.tidewater.core.protocol;

import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of a result. The result is whole only when a page with cursor 0 has arrived.
 *
 * @param head on the first page
 * @param cursor names the next page
 */
public record QueryPage(@Nullable Head head, List<ColumnBatch> batches, long cursor) {
    /**
     * What is known before the first row.
     *
     * @param cut one token for all the tables read
     * @param behind partitions that a {@code stale_ok} query read at an older position
     * @param write the acknowledgment of an INSERT
     */
    public record Head(
            List<ResultColumn> columns,
            Token cut,
            List<Laggard> behind,
            @Nullable WriteAck write) {}

    /** Asks for the next page, or gives up the rest. */
    public record Next(long cursor, boolean cancel) {}
}
