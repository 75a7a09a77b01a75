package io.tidewater.derived.read;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.engine.BatchStream;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of several streams with the same columns, one after another. It owns them all. */
public final class Concatenation implements BatchStream {
    private final List<BatchStream> streams = new CopyOnWriteArrayList<>();
    private final List<ResultColumn> columns;
    private int current;

    public Concatenation(List<ResultColumn> columns) {
        this.columns = columns;
    }

    /** Opens one more stream now, so that it works while the others are read. If that fails, all are closed. */
    public Concatenation add(Supplier<@Nullable BatchStream> open) {
        boolean opened = false;
        try {
            BatchStream stream = open.get();
            if (stream != null) {
                streams.add(stream);
            }
            opened = true;
            return this;
        } finally {
            if (!opened) {
                close();
            }
        }
    }

    @Override
    public List<ResultColumn> columns() {
        return columns;
    }

    @Override
    public @Nullable ColumnBatch next() {
        for (; current < streams.size(); current++) {
            ColumnBatch batch = streams.get(current).next();
            if (batch != null) {
                return batch;
            }
        }
        return null;
    }

    @Override
    public void letGo() {
        if (current < streams.size()) {
            streams.get(current).letGo();
        }
    }

    @Override
    public void close() {
        streams.forEach(BatchStream::close);
    }
}
