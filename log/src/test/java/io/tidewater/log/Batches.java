package io.tidewater.log;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.List;

/** A table of one BIGINT column. */
public final class Batches {
    private static final List<Column> COLUMNS =
            List.of(new Column(Column.FIRST_USER_FIELD_ID, "n", ColumnType.BIGINT, false));

    private Batches() {}

    public static TableDefinition table(long id, int partitions) {
        List<Schema> schemas = List.of(new Schema(1, COLUMNS, Column.FIRST_USER_FIELD_ID));
        return new TableDefinition(id, "t" + id, 1, partitions, schemas, 0, 0, 0, List.of(), List.of());
    }

    /** The values from {@code first} on. */
    public static ColumnBatch counting(long first, int rows) {
        BatchBuilder builder = new BatchBuilder(COLUMNS);
        for (int row = 0; row < rows; row++) {
            builder.addRow(first + row);
        }
        return builder.buildForWrite();
    }

    public static long value(HotBatch batch, int row) {
        return batch.batch().column(0).longAt(row);
    }

    public static List<Long> values(HotRows rows) {
        List<Long> values = new ArrayList<>();
        for (HotBatch batch : rows.batches()) {
            for (int row = batch.fromRow(); row < batch.toRow(); row++) {
                values.add(value(batch, row));
            }
        }
        return values;
    }
}
