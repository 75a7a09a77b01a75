package io.tidewater.sim;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.Cut;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.lake.testing.Row;
import io.tidewater.log.sim.Promises;
import io.tidewater.log.sim.Promises.Invariant;
import io.tidewater.log.sim.World;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.ScanStatistics;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.resolve.LiveScans;
import io.tidewater.sql.statement.CommandParser;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.statement.TableDefinitions;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Takes the simulated table for one with a primary key, whose columns follow from each row's number. The real {@link LiveScans}
 * resolves what a scan has read, and must give the winners among what clients wrote.
 */
final class KeyedReads {
    private static final Column METER = new Column(3, "meter", ColumnType.BIGINT, false);
    private static final Column SLOT = new Column(4, "slot", ColumnType.BIGINT, false);
    private static final Column VERSION = new Column(5, "version", ColumnType.BIGINT, false);
    private static final Column FEEDER = new Column(6, "feeder", ColumnType.BIGINT, true);
    private static final List<Column> STORED = List.of(Column.PARTITION, Column.POSITION, METER, SLOT, VERSION, FEEDER);
    private static final TableDefinition TABLE = TableDefinitions.create(
            (ParsedCommand.CreateTable)
                    CommandParser.parse("CREATE TABLE t (meter BIGINT, slot BIGINT, version BIGINT, feeder BIGINT,"
                            + " PRIMARY KEY (meter, slot)) WITH (key = meter, version = version)"),
            World.TABLE);

    /** More would be resolved by DuckDB, which is outside the simulation. */
    private static final int MAX_ROWS = 20_000;

    private record Reading(int partition, long position, long meter, long slot, long version, long feeder) {
        static final Comparator<Reading> RANK = Comparator.comparingLong(Reading::version)
                .thenComparingInt(Reading::partition)
                .thenComparingLong(Reading::position);

        static Reading of(Row row) {
            SplittableRandom random = new SplittableRandom(row.key());
            return new Reading(
                    row.partition(),
                    row.position(),
                    random.nextLong(5),
                    row.key() % 1_000 / 10,
                    random.nextLong(3),
                    random.nextLong(4));
        }
    }

    private KeyedReads() {}

    /** Reads the cut and its changes, whole and with a condition outside the key, as views and searches have. */
    static void check(Promises promises, Cut cut, long[] since, List<Row> scanned) {
        if (scanned.size() > MAX_ROWS) {
            return;
        }
        Set<Reading> now = winners(promises, cut.positions());
        LiveScans scans =
                new LiveScans((request, _) -> serve(request, scanned), null, List.of(new LiveScans.Start(TABLE, 0)));
        for (PositionRanges only : Arrays.asList(null, PositionRanges.between(since, cut.positions()))) {
            Set<Reading> before = only == null ? Set.of() : winners(promises, since);
            for (List<Object> feeders : List.of(List.<Object>of(), List.<Object>of(1L))) {
                Predicate<List<?>> isWanted = row -> feeders.isEmpty() || feeders.contains(row.getFirst());
                Set<List<Object>> owed = Stream.concat(now.stream(), before.stream())
                        .filter(row -> now.contains(row) != before.contains(row))
                        .map(row ->
                                List.<Object>of(row.feeder, row.partition, row.position, now.contains(row) ? 1 : -1))
                        .filter(isWanted)
                        .collect(Collectors.toSet());
                ScanRequest request = new ScanRequest(
                        cut,
                        only,
                        List.of(FEEDER, Column.PARTITION, Column.POSITION, Column.SIGN),
                        feeders.isEmpty()
                                ? List.of()
                                : List.of(new ColumnFilter(FEEDER.fieldId(), null, null, feeders)),
                        null);
                var read = Results.rowsOf(scans.scan(request, null).drain()).stream()
                        .filter(isWanted)
                        .toList();
                Invariant.TOKENS_NAME_THEIR_ROWS.require(
                        read.size() == owed.size() && owed.equals(Set.copyOf(read)),
                        () -> "By primary key, %s read %d rows that are not its %d"
                                .formatted(request, read.size(), owed.size()));
            }
        }
    }

    private static Set<Reading> winners(Promises promises, long[] positions) {
        return Set.copyOf(Digest.rowsWritten(promises, PositionRanges.upTo(positions)).stream()
                .map(Reading::of)
                .collect(Collectors.toMap(
                        row -> List.of(row.meter, row.slot), row -> row, BinaryOperator.maxBy(Reading.RANK)))
                .values());
    }

    private static Scans.Result serve(ScanRequest request, List<Row> scanned) {
        BatchBuilder all = new BatchBuilder(STORED);
        scanned.stream()
                .filter(row -> request.only() == null || request.only().contains(row.partition(), row.position()))
                .map(Reading::of)
                .forEach(row -> all.addRow(row.partition, row.position, row.meter, row.slot, row.version, row.feeder));
        Queue<ColumnBatch> picked = new ArrayDeque<>();
        RowFilter filter = new RowFilter(STORED, request.filters(), request.columns(), picked::add);
        filter.add(all.build());
        filter.flush();
        return new Served(Results.columnsOf(request.columns()), picked, ScanStatistics.NONE);
    }

    private record Served(List<ResultColumn> columns, Queue<ColumnBatch> batches, ScanStatistics statistics)
            implements Scans.Result {
        @Override
        public ColumnBatch next() {
            return batches.poll();
        }

        @Override
        public void close() {}
    }
}
