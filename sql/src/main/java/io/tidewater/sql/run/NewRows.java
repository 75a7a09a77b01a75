package io.tidewater.sql.run;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.FileRange;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.plan.ClosedCondition;
import io.tidewater.sql.resolve.DeadRows;
import io.tidewater.sql.resolve.KeyBounds;
import io.tidewater.sql.resolve.LiveScans;
import io.tidewater.sql.resolve.ResolveTools;
import io.tidewater.sql.tree.SqlErrors;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows that an UPDATE or a REPLACE WHERE is about to add, and what must hold for them, since it reports no row that cannot be seen.
 * They can be any number, so the engine tests them. Calls block.
 */
final class NewRows {
    private static final String NEW = "new_rows";

    private final TableDefinition table;
    private final long count;
    private final Function<List<Column>, BatchStream> source;
    private final QueryReaders readers;
    private final Engine engine;
    private final RunningQuery query;
    private final List<Column> key;

    /** @param source opens these columns of them, any number of times */
    private NewRows(
            TableDefinition table,
            long count,
            Function<List<Column>, BatchStream> source,
            QueryReaders readers,
            Engine engine,
            RunningQuery query) {
        this.table = table;
        this.count = count;
        this.source = source;
        this.readers = readers;
        this.engine = engine;
        this.query = query;
        this.key = named(DeadRows.keyOf(table));
    }

    static NewRows inFiles(
            TableDefinition table,
            List<TableEdits.AddedFile> files,
            QueryReaders readers,
            Engine engine,
            RunningQuery query) {
        long[] all = new long[table.partitionCount() + 1];
        all[table.partitionCount()] = Long.MAX_VALUE;
        Cut cut = new Cut(table.id(), all, table.schema().version(), Floors.NONE);
        List<FileRange> parts = files.stream()
                .map(added -> new FileRange(added.file(), 0, added.file().sizeBytes()))
                .toList();
        return new NewRows(
                table,
                Edits.rowsIn(files),
                columns -> readers.scans()
                        .withExpiredRows()
                        .scanHere(
                                new ScanRequest(cut, PositionRanges.upTo(all), columns, List.of(), null),
                                parts,
                                query.deadline()),
                readers,
                engine,
                query);
    }

    /** @param batches a column that one lacks is NULL */
    static NewRows inBatches(
            TableDefinition table, List<ColumnBatch> batches, QueryReaders readers, Engine engine, RunningQuery query) {
        return new NewRows(
                table,
                batches.stream().mapToLong(ColumnBatch::rowCount).sum(),
                columns -> BatchStream.of(
                        Results.columnsOf(columns),
                        batches.stream()
                                .map(batch -> copy(batch, columns).build())
                                .toList()),
                readers,
                engine,
                query);
    }

    /** These columns of a batch, by their field IDs. */
    static BatchBuilder copy(ColumnBatch batch, List<Column> columns) {
        BatchBuilder copy = new BatchBuilder(columns);
        for (int index = 0; index < columns.size(); index++) {
            int place = batch.indexOf(columns.get(index).fieldId());
            if (place < 0) {
                copy.column(index).addNulls(batch.rowCount());
            } else {
                copy.column(index).addRows(batch.column(place), 0, batch.rowCount());
            }
        }
        return copy;
    }

    long count() {
        return count;
    }

    long countMeeting(ClosedCondition condition) {
        if (count == 0) {
            return 0;
        }
        List<Column> columns = named(Stream.concat(
                        Stream.of(table.schema().columns().getFirst()),
                        condition.fieldIds().stream().map(this::fieldOf))
                .distinct()
                .toList());
        return run("SELECT count(*) FROM " + NEW + " WHERE " + condition.predicate(), Map.of(NEW, input(columns)))
                .drain()
                .getFirst()
                .column(0)
                .longAt(0);
    }

    private Column fieldOf(int fieldId) {
        return table.schema()
                .find(fieldId)
                .orElseThrow(() -> SqlErrors.invalid(
                        "New rows have no _partition or _position yet, so the condition cannot name those"));
    }

    void requireWithin(ClosedCondition condition) {
        long outside = count - countMeeting(condition);
        if (outside > 0) {
            throw refusal("%s of the %s new rows do not meet the condition of REPLACE WHERE".formatted(outside, count));
        }
    }

    void requireOneOfEachKey() {
        if (!key.isEmpty() && count > 1) {
            findAny(
                            "SELECT %s FROM %s GROUP BY %s HAVING count(*) > 1"
                                    .formatted(keyAsText(), NEW, namesOf(key)),
                            Map.of(NEW, input(key)))
                    .ifPresent(twice -> {
                        throw refusal(
                                "The statement gives more than one row for the primary key (%s)".formatted(twice));
                    });
        }
    }

    void requireWinners(Cut cut) {
        findLoser(cut).ifPresent(loser -> {
            throw refusal(
                    "The new row of the primary key (%s) would lose to a stored one, which has a higher version or was deleted at the same; give it a higher version"
                            .formatted(loser));
        });
    }

    /** Each must outrank the stored rows of its key, and not be hidden with a deleted one. Without a version column, all do. */
    private Optional<String> findLoser(Cut cut) {
        Column version = Optional.ofNullable(table.primaryKey())
                .flatMap(own -> own.versionIn(table.schema()))
                .orElse(null);
        if (version == null || count == 0) {
            return Optional.empty();
        }
        List<Column> columns =
                Stream.concat(key.stream(), named(List.of(version)).stream()).toList();
        List<Column> signed =
                Stream.concat(columns.stream(), Stream.of(Column.SIGN)).toList();
        ScanRequest request = ofTheirKeys(cut, signed);
        Input stored =
                new Input.Reopened(Results.columnsOf(signed), () -> liveScans().withDeleted(request, query.deadline()));
        return findAny(
                "SELECT %1$s FROM stored JOIN %2$s USING (%3$s) WHERE stored.%4$s > %2$s.%4$s OR (stored.%4$s = %2$s.%4$s AND _sign < 0)"
                        .formatted(
                                keyAsText(),
                                NEW,
                                namesOf(key),
                                columns.getLast().name()),
                Map.of(NEW, input(columns), "stored", stored));
    }

    /** The live rows that have the key of a new one. */
    PositionSet rivalsAt(Cut cut) {
        PositionSet.Builder live = new PositionSet.Builder();
        if (key.isEmpty() || count == 0) {
            return live.build();
        }
        List<Column> columns = Stream.concat(Stream.of(Column.PARTITION, Column.POSITION), key.stream())
                .toList();
        ScanRequest request = ofTheirKeys(cut, columns);
        Input stored =
                new Input.Reopened(Results.columnsOf(columns), () -> liveScans().scan(request, query.deadline()));
        try (BatchStream rows = run(
                "SELECT place0, place1 FROM stored AS live(place0, place1, %1$s) SEMI JOIN %2$s USING (%1$s)"
                        .formatted(namesOf(key), NEW),
                Map.of(NEW, input(key), "stored", stored))) {
            for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
                for (int row = 0; row < batch.rowCount(); row++) {
                    live.add(batch.column(0).intAt(row), batch.column(1).longAt(row));
                }
            }
        }
        return live.build();
    }

    /** Whether they would replace just these rows at the cut, which they outranked at an earlier one, and all be seen. */
    boolean standAsBefore(PositionSet rivals, Cut cut) {
        PositionSet now = rivalsAt(cut);
        // A key that has no live row may have been written and deleted meanwhile.
        return now.count() == rivals.count()
                && now.containsAll(rivals)
                && (rivals.count() == count || findLoser(cut).isEmpty());
    }

    /** In the unit of the time column. {@link Long#MAX_VALUE} if none has a time. */
    long leastTime() {
        long least = Long.MAX_VALUE;
        if (table.timeColumn().isEmpty()) {
            return least;
        }
        try (BatchStream times = held(source.apply(List.of(table.timeColumn().orElseThrow())))) {
            for (ColumnBatch batch = times.next(); batch != null; batch = times.next()) {
                for (int row = 0; row < batch.rowCount(); row++) {
                    least = batch.column(0).isNull(row)
                            ? least
                            : Math.min(least, FoundRows.timeAt(batch.column(0), row));
                }
            }
        }
        return least;
    }

    /** The columns that {@link #withOtherKeys} needs, after the {@linkplain FoundRows#columnsOf usual ones}. */
    List<Column> keyColumns() {
        return DeadRows.keyOf(table);
    }

    /** The usual columns of those old rows whose key no new one has. */
    BatchStream withOtherKeys(BatchStream old) {
        String usual = IntStream.range(0, FoundRows.columnsOf(table).size())
                .mapToObj(index -> "place" + index)
                .collect(Collectors.joining(", "));
        return run(
                "SELECT %1$s FROM old_rows AS old_row(%1$s, %2$s) ANTI JOIN %3$s USING (%2$s)"
                        .formatted(usual, namesOf(key), NEW),
                Map.of(NEW, input(key), "old_rows", new Input.Stream(old)));
    }

    /** It may give rows of other keys too. */
    private ScanRequest ofTheirKeys(Cut cut, List<Column> columns) {
        KeyBounds bounds = new KeyBounds(key);
        try (BatchStream keys = held(source.apply(key))) {
            for (ColumnBatch batch = keys.next(); batch != null; batch = keys.next()) {
                bounds.add(batch);
            }
        }
        return new ScanRequest(cut, null, columns, bounds.filters(), null).with(bounds.keyFilter());
    }

    private LiveScans liveScans() {
        return new LiveScans(
                readers.unerased(engine, List.of(table)),
                new ResolveTools(engine, readers.catalog()),
                List.of(new LiveScans.Start(table, 0)));
    }

    private Optional<String> findAny(String keys, Map<String, Input> inputs) {
        return run(keys + " LIMIT 1", inputs).drain().stream()
                .filter(found -> found.rowCount() > 0)
                .findFirst()
                .map(found -> found.column(0).textAt(0));
    }

    private static TidewaterException refusal(String message) {
        return new TidewaterException(ErrorCode.INVALID_ROW, message);
    }

    private String keyAsText() {
        return Objects.requireNonNull(table.primaryKey()).fieldIds().stream()
                .map(Deletion::nameOf)
                .collect(Collectors.joining(", ", "left(concat_ws(', ', ", "), 200)"));
    }

    private Input input(List<Column> columns) {
        return count == 0
                ? new Input.Batches(Results.columnsOf(columns), List.of())
                : new Input.Reopened(Results.columnsOf(columns), () -> source.apply(columns), count);
    }

    private BatchStream run(String sql, Map<String, Input> inputs) {
        return held(engine.run(new EngineStatement(sql, List.of(), inputs), query.deadline()));
    }

    private BatchStream held(BatchStream rows) {
        return query.hold(rows, BatchStream::close);
    }

    private static List<Column> named(List<Column> columns) {
        return columns.stream()
                .map(column -> column.readAs(Deletion.nameOf(column.fieldId()), column.type(), column.nullable()))
                .toList();
    }

    private static String namesOf(List<Column> columns) {
        return columns.stream().map(Column::name).collect(Collectors.joining(", "));
    }
}
