package io.tidewater.scan.engine;

import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.lake.ErasedRowFinder;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.TableDefinition;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Finds erased rows with the engine that reads use to leave them out, so that the two agree. */
record DuckRowFinder(Engine engine, int maxRows) implements ErasedRowFinder {
    /** Each can take 24 bytes of heap. */
    static final int MAX_ROWS = 1 << 20;

    @Override
    public ErasedRowFinder.Found find(
            TableDefinition table, List<ErasureCondition> conditions, List<Path> files, Deadline deadline) {
        StoredConditions stored = StoredConditions.ofErasures(conditions);
        List<Column> columns = ErasureCondition.columnsFor(List.of(), conditions, table);
        Input inFiles = new Input.TableRows(columns, List.of(), List.of(new Input.Files(files, null)));
        Input rows = stored.areInline()
                ? inFiles
                : new ConditionTester(stored, columns, engine, true, deadline)
                        .tested(() -> run("FROM file_rows", inFiles, deadline));
        String sql = "SELECT %s, %s FROM file_rows WHERE %s ORDER BY ALL"
                .formatted(
                        Deletion.nameOf(Column.PARTITION.fieldId()),
                        Deletion.nameOf(Column.POSITION.fieldId()),
                        stored.any());
        PositionRanges.Builder found = new PositionRanges.Builder();
        long count = 0;
        try (BatchStream positions = run(sql, rows, deadline)) {
            for (ColumnBatch batch = positions.next(); batch != null; batch = positions.next()) {
                for (int row = 0; row < batch.rowCount(); row++) {
                    if (++count > maxRows) {
                        return new ErasedRowFinder.Found(found.build(), false);
                    }
                    long position = batch.column(1).longAt(row);
                    found.add(batch.column(0).intAt(row), position - 1, position);
                }
            }
        }
        return new ErasedRowFinder.Found(found.build(), true);
    }

    private BatchStream run(String sql, Input rows, Deadline deadline) {
        return engine.run(new EngineStatement(sql, List.of(), Map.of("file_rows", rows), true), deadline);
    }
}
