package io.tidewater.sql.run;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.stage.HeldKeys;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.resolve.KeyBounds;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the rows beyond an ERASE's boundary that it could bring to life: they are dead, and an erased row has their key and at least
 * their version. The condition is never run on them, since it means nothing beyond its own cut.
 */
record LateLosers(TableDefinition table, ErasureCondition erased) {
    /** What passes all such rows. */
    HeldKeys keys(ConditionMatches stored) {
        return stored.read(erased, table, keyAndVersion(), namesOf(keyAndVersion(), ""), rows -> {
            HeldKeys.Builder keys = new HeldKeys.Builder(table);
            for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
                keys.add(keyAndVersionOf(batch));
            }
            return keys.build();
        });
    }

    /** Both readers are at the cut up to which it looks. */
    FoundRows find(HeldKeys keys, ConditionMatches stored, ConditionMatches live) {
        List<Column> key = keyAndVersion().subList(0, keyAndVersion().size() - 1);
        List<Column> columns = ErasureCondition.columnsFor(keyAndVersion(), List.of(), table);
        PositionRanges late = PositionRanges.between(
                erased.boundary().stream().mapToLong(Long::longValue).toArray(),
                stored.cut().positions());
        KeyBounds bounds = new KeyBounds(key);
        long count = 0;
        try (BatchStream rows = open(stored, new ScanRequest(stored.cut(), late, columns, erased.filters(), null))) {
            for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
                if (keys.passesAny(keyAndVersionOf(batch))) {
                    bounds.add(batch);
                    count += batch.rowCount();
                }
            }
        }
        if (count == 0) {
            return noRows(stored);
        }
        ScanRequest ofKeys =
                new ScanRequest(stored.cut(), null, columns, bounds.filters(), null).with(bounds.keyFilter());
        ScanRequest lateOfKeys =
                new ScanRequest(stored.cut(), late, columns, ofKeys.filters(), null).with(ofKeys.keys());
        Input lateRows = new Input.Reopened(Results.columnsOf(columns), () -> open(stored, lateOfKeys), count);
        Input liveRows = new Input.Reopened(Results.columnsOf(columns), () -> open(live, ofKeys), count);
        String sql = """
                SELECT DISTINCT %1$s FROM (FROM late ANTI JOIN live USING (%2$s)) dead JOIN erased USING (%3$s)
                WHERE dead.%4$s <= erased.%4$s""".formatted(
                        namesOf(FoundRows.columnsOf(table), "dead."),
                        namesOf(List.of(Column.PARTITION, Column.POSITION), ""),
                        namesOf(key, ""),
                        Deletion.nameOf(keyAndVersion().getLast().fieldId()));
        return stored.read(
                erased.withFilters(Stream.concat(erased.filters().stream(), ofKeys.filters().stream())
                        .toList()),
                table,
                keyAndVersion(),
                namesOf(keyAndVersion(), ""),
                erasedRows -> {
                    EngineStatement join = new EngineStatement(
                            sql,
                            List.of(),
                            Map.of("late", lateRows, "live", liveRows, "erased", new Input.Stream(erasedRows)));
                    try (BatchStream rows = stored.owner().apply(stored.engine().run(join, stored.deadline()))) {
                        return noRows(stored).addAll(rows);
                    }
                });
    }

    private FoundRows noRows(ConditionMatches stored) {
        return new FoundRows(table, stored.cut().floors(), FoundRows.MAX_ERASED_BYTES);
    }

    private static BatchStream open(ConditionMatches reader, ScanRequest request) {
        return reader.owner().apply(reader.scans().scan(request, reader.deadline()));
    }

    private List<Column> keyAndVersion() {
        return HeldKeys.fieldIdsOf(table).stream()
                .map(fieldId -> table.schema().find(fieldId).orElseThrow())
                .toList();
    }

    private List<ColumnVector> keyAndVersionOf(ColumnBatch batch) {
        return IntStream.range(0, keyAndVersion().size())
                .mapToObj(batch::column)
                .toList();
    }

    private static String namesOf(List<Column> columns, String prefix) {
        return columns.stream()
                .map(column -> prefix + Deletion.nameOf(column.fieldId()))
                .collect(Collectors.joining(", "));
    }
}
