package io.tidewater.scan.engine;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A stream with the batches that were taken from it put back. */
public final class ResumedStream implements BatchStream {
    private final Queue<ColumnBatch> taken;
    private final BatchStream rest;
    private final boolean hasEnded;

    /** @param hasEnded whether {@code rest} has been read to its end */
    public ResumedStream(List<ColumnBatch> taken, BatchStream rest, boolean hasEnded) {
        this.taken = new ArrayDeque<>(taken);
        this.rest = rest;
        this.hasEnded = hasEnded;
    }

    @Override
    public List<ResultColumn> columns() {
        return rest.columns();
    }

    @Override
    public @Nullable ColumnBatch next() {
        return taken.isEmpty() && !hasEnded ? rest.next() : taken.poll();
    }

    @Override
    public void letGo() {
        rest.letGo();
    }

    @Override
    public void close() {
        rest.close();
    }
}
