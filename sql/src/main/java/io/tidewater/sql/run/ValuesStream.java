package io.tidewater.sql.run;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Results;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rows of Java values as batches. */
final class ValuesStream implements BatchStream {
    private static final int BATCH_ROWS = 2_048;
    private static final ObjectMapper JSON = new ObjectMapper();

    private final List<ResultColumn> columns;
    private final Stream<? extends List<?>> source;
    private final Iterator<? extends List<?>> rows;
    private final BatchBuilder batch;
    private volatile boolean closed;

    ValuesStream(List<ResultColumn> columns, Stream<? extends List<?>> source) {
        this.columns = columns;
        this.source = source;
        this.rows = source.iterator();
        this.batch = new BatchBuilder(Results.carriersOf(columns));
    }

    @Override
    public List<ResultColumn> columns() {
        return columns;
    }

    @Override
    public @Nullable ColumnBatch next() {
        for (int count = 0; count < BATCH_ROWS && !closed && rows.hasNext(); count++) {
            List<?> row = rows.next();
            for (int index = 0; index < columns.size(); index++) {
                Object value = row.get(index);
                boolean asJson = value != null && columns.get(index).json();
                batch.column(index).add(asJson ? JSON.valueToTree(value).toString() : value);
            }
        }
        if (closed) {
            throw RunningQuery.cancelled();
        }
        return batch.rowCount() == 0 ? null : batch.build();
    }

    @Override
    public void close() {
        closed = true;
        source.close();
    }
}
