package io.tidewater.client;

import static java.util.Objects.requireNonNull;

import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.protocol.Laggard;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.protocol.WriteAck;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a statement, fetched a page ahead of their reader. One thread reads them, once.
 *
 * <p>Reading ends normally only when the result is whole. If it is cut short or closed early, every further read throws.
 */
public final class QueryResult implements Iterable<Row>, AutoCloseable {
    /** Reaches the node that runs the statement. */
    interface Pages {
        CompletableFuture<QueryPage> request(QueryPage.Next next);
    }

    private final QueryPage.Head head;
    private final Pages pages;
    private Iterator<ColumnBatch> batches;
    /** Null after the last page. */
    private @Nullable CompletableFuture<QueryPage> nextPage;

    /** The batch that is being read row by row. All iterators share it, so that none drops another's rows. */
    private List<ColumnVector> vectors = List.of();

    private int rowCount;
    private int row;
    private boolean closed;

    QueryResult(QueryPage first, Pages pages) {
        this.head = requireNonNull(first.head());
        this.pages = pages;
        turnTo(first);
    }

    public List<ResultColumn> columns() {
        return head.columns();
    }

    /** The cut that was read. Pass it to {@link Query#at} to read the same rows again. */
    public Token cut() {
        return head.cut();
    }

    /** The partitions that {@link Query#staleOk} read at an older position. */
    public List<Laggard> behind() {
        return head.behind();
    }

    /** The acknowledgment of an INSERT. */
    public Optional<WriteAck> write() {
        return Optional.ofNullable(head.write());
    }

    /** Blocks for the next rows, with their columns in the order of {@link #columns}. Null at the end. */
    public @Nullable ColumnBatch nextBatch() {
        if (closed) {
            throw new IllegalStateException("The result is closed");
        }
        if (row < rowCount) {
            throw new IllegalStateException("An iterator is in the middle of a batch; read on with an iterator");
        }
        while (!batches.hasNext()) {
            if (nextPage == null) {
                return null;
            }
            turnTo(Blocking.await(nextPage));
        }
        return batches.next();
    }

    /** Reads all the rows that remain. */
    public List<Row> toList() {
        List<Row> rows = new ArrayList<>();
        forEach(rows::add);
        return rows;
    }

    @Override
    public Iterator<Row> iterator() {
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                while (row == rowCount) {
                    ColumnBatch batch = nextBatch();
                    if (batch == null) {
                        return false;
                    }
                    vectors = new ArrayList<>(batch.columnCount());
                    while (vectors.size() < batch.columnCount()) {
                        vectors.add(batch.column(vectors.size()));
                    }
                    rowCount = batch.rowCount();
                    row = 0;
                }
                return true;
            }

            @Override
            public Row next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                return new Row(columns(), vectors, row++);
            }
        };
    }

    /** Cancels the statement if it has more rows. */
    @Override
    public void close() {
        if (!closed && nextPage != null) {
            // A cursor is good for one request, and the request for the page ahead has used it.
            nextPage.thenAccept(page -> {
                if (page.cursor() != 0) {
                    pages.request(new QueryPage.Next(page.cursor(), true));
                }
            });
        }
        closed = true;
        row = rowCount;
    }

    private void turnTo(QueryPage page) {
        batches = page.batches().iterator();
        nextPage = page.cursor() == 0 ? null : pages.request(new QueryPage.Next(page.cursor(), false));
    }
}
