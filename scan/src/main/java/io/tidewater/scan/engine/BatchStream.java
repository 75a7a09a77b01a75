package io.tidewater.scan.engine;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows that one thread at a time reads once. Only reaching the end proves that they are whole. */
public interface BatchStream extends AutoCloseable {
    /** One of batches that are at hand. */
    static BatchStream of(List<ResultColumn> columns, List<ColumnBatch> batches) {
        record AtHand(List<ResultColumn> columns, Iterator<ColumnBatch> left) implements BatchStream {
            @Override
            public @Nullable ColumnBatch next() {
                return left.hasNext() ? left.next() : null;
            }

            @Override
            public void close() {}
        }
        return new AtHand(columns, batches.iterator());
    }

    List<ResultColumn> columns();

    /**
     * Blocks for the next batch, which has at least one row and its columns in order. It is on the heap, and stays valid.
     *
     * @return null at the end
     */
    @Nullable
    ColumnBatch next();

    /** Says that the reader has dropped the last batch, which otherwise counts as held until it asks for the next. */
    default void letGo() {}

    /** Stops the work. Any thread may call it, more than once; a blocked {@link #next} then fails. */
    @Override
    void close();

    /** Reads all that is left, and closes. */
    default List<ColumnBatch> drain() {
        try (BatchStream stream = this) {
            List<ColumnBatch> batches = new ArrayList<>();
            for (ColumnBatch batch = stream.next(); batch != null; batch = stream.next()) {
                batches.add(batch);
            }
            return batches;
        }
    }
}
