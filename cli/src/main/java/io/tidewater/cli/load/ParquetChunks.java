package io.tidewater.cli.load;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.engine.duck.EmbeddedDatabase;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Cuts what DuckDB reads by the file's own types and lengths, so that neither the table, the options nor DuckDB's batches move a cut. */
final class ParquetChunks {
    /** Both are part of a producer's meaning: a resumed file must be cut at the same rows. */
    static final int CHUNK_BYTES = 1 << 20;

    private static final int BYTES_PER_VALUE = 8;

    private final EmbeddedDatabase.Cursor cursor;
    private final int[] variableColumns;
    private @Nullable BatchBuilder builder;
    private @Nullable ColumnBatch current;
    private int nextRow;
    private boolean ended;

    ParquetChunks(EmbeddedDatabase.Cursor cursor, List<ColumnType> declared) {
        this.cursor = cursor;
        variableColumns = IntStream.range(0, declared.size())
                .filter(index -> declared.get(index).hasVariableLength())
                .toArray();
    }

    /** Null at the end, however often it is asked. */
    @Nullable
    ColumnBatch next() {
        long weight = 0;
        while (weight < CHUNK_BYTES && !ended) {
            if (current == null || nextRow == current.rowCount()) {
                current = cursor.next();
                nextRow = 0;
                ended = current == null;
            } else {
                weight += take(current, CHUNK_BYTES - weight);
            }
        }
        return builder == null || weight == 0 ? null : builder.build();
    }

    /** Returns the weight of the rows that it has copied. */
    private long take(ColumnBatch batch, long wanted) {
        ColumnVector[] variable =
                IntStream.of(variableColumns).mapToObj(batch::column).toArray(ColumnVector[]::new);
        long fixedWeight = (long) BYTES_PER_VALUE * batch.columnCount();
        int end = nextRow;
        long weight = 0;
        for (int count = batch.rowCount(); end < count && weight < wanted; end++) {
            weight += fixedWeight;
            for (ColumnVector column : variable) {
                weight += column.lengthAt(end);
            }
        }
        builder = builder == null ? new BatchBuilder(Results.storedColumnsOf(batch)) : builder;
        for (int index = 0; index < batch.columnCount(); index++) {
            builder.column(index).addRows(batch.column(index), nextRow, end);
        }
        nextRow = end;
        return weight;
    }
}
