package io.tidewater.spi.sql;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.QueryPage;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A SELECT's result that is all at hand. */
public final class PageResult implements SqlResult {
    private final QueryPage.Head head;
    private final Iterator<ColumnBatch> batches;

    public PageResult(QueryPage page) {
        head = Objects.requireNonNull(page.head());
        batches = page.batches().iterator();
    }

    @Override
    public QueryPage.Head head() {
        return head;
    }

    @Override
    public String command() {
        return "SELECT";
    }

    @Override
    public @Nullable ColumnBatch next() {
        return batches.hasNext() ? batches.next() : null;
    }

    @Override
    public void close() {}
}
