package io.tidewater.derived.resolved;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.vector.ValueRange;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.ScanStatistics;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.task.ScanSpec;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.statement.CommandParser;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.statement.TableDefinitions;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table with a primary key as a list of rows, which it scans in pages, and the definition of its dead rows. */
final class SimTable implements Scans {
    static final int PARTITIONS = 3;
    private static final int PAGE_ROWS = 6;

    record Row(
            int partition,
            long position,
            long meter,
            long time,
            long version,
            @Nullable String note) {
        static final Comparator<Row> RANK = Comparator.comparingLong(Row::version)
                .thenComparingInt(Row::partition)
                .thenComparingLong(Row::position);
    }

    final TableDefinition definition;
    final List<Row> rows = new ArrayList<>();
    final SimEdits edits = new SimEdits();
    Floors floors = Floors.NONE;
    /** Says whether a scan fails here. */
    BooleanSupplier fails = () -> false;

    private final long[] ends = new long[PARTITIONS];

    SimTable(String keyType) {
        definition = TableDefinitions.create(
                (ParsedCommand.CreateTable) CommandParser.parse(
                        "CREATE TABLE t (meter %s, ts TIMESTAMP, v BIGINT, note TEXT, PRIMARY KEY (ts, meter)) WITH (key = meter, time = ts, version = v, partitions = %d)"
                                .formatted(keyType, PARTITIONS)),
                1);
        Arrays.fill(ends, Position.of(1, 0));
    }

    void write(int partition, long meter, long time, long version, @Nullable String note) {
        rows.add(new Row(partition, ++ends[partition], meter, time, version, note));
    }

    void beginEpoch(int partition) {
        ends[partition] = Position.of(Position.epoch(ends[partition]) + 1, 0);
    }

    Cut cut() {
        long[] positions =
                edits.all.isEmpty() ? ends.clone() : edits.all.getLast().extend(ends);
        return new Cut(definition.id(), positions, definition.schema().version(), floors);
    }

    Stream<Row> within(Cut cut) {
        return rows.stream()
                .filter(row -> row.position <= cut.position(row.partition)
                        && !cut.floors().removes(row.partition, row.position, row.time));
    }

    Set<Row> liveAt(Cut cut) {
        return within(cut).collect(Collectors.groupingBy(row -> List.of(row.meter, row.time))).values().stream()
                .map(this::winnerOf)
                .collect(Collectors.toSet());
    }

    /** The last added row of the highest version wins, unless the best streamed one came after it. It knows nothing of logs and turns. */
    private Row winnerOf(List<Row> ofKey) {
        Row top = ofKey.stream().max(Row.RANK).orElseThrow();
        Row streamed = ofKey.stream()
                .filter(row -> row.version == top.version && row.partition < PARTITIONS)
                .max(Row.RANK)
                .orElse(top);
        if (streamed.equals(top)) {
            return top;
        }
        boolean hasRowOfLevel7 = ofKey.stream()
                .anyMatch(row -> row.version == top.version
                        && row.partition == PARTITIONS
                        && edits.of(row.position).added().floatsAfter() == null);
        boolean isLater = streamed.position > edits.of(top.position).basis().get(streamed.partition);
        return isLater && (!hasRowOfLevel7 || streamed.partition == PARTITIONS - 1) ? streamed : top;
    }

    @Override
    public Result scan(ScanRequest request, Deadline deadline) {
        Queue<ColumnBatch> found = new ArrayDeque<>();
        RowFilter filter = ScanSpec.of(definition, request).filter(found::add);
        List<Row> sorted = within(request.cut())
                .filter(row -> request.only() == null || request.only().contains(row.partition, row.position))
                .sorted(Comparator.comparingLong((Row row) -> row.position % 2).thenComparingLong(Row::meter))
                .toList();
        for (int from = 0; from < sorted.size(); from += PAGE_ROWS) {
            List<Row> page = sorted.subList(from, Math.min(sorted.size(), from + PAGE_ROWS));
            if (filter.mayMatch(fieldId -> extentOf(page, fieldId), _ -> true)) {
                filter.add(batchOf(page));
                filter.flush();
            }
        }
        return new Result() {
            @Override
            public List<ResultColumn> columns() {
                return Results.columnsOf(request.columns());
            }

            @Override
            public @Nullable ColumnBatch next() {
                if (fails.getAsBoolean()) {
                    throw new TidewaterException(ErrorCode.UNAVAILABLE, "A node is down");
                }
                return found.poll();
            }

            @Override
            public ScanStatistics statistics() {
                return ScanStatistics.NONE;
            }

            @Override
            public void close() {}
        };
    }

    private ValueRange extentOf(List<Row> page, int fieldId) {
        if (fieldId != definition.timeFieldId()
                && !definition.keyColumn().orElseThrow().type().equals(ColumnType.BIGINT)) {
            return ValueRange.Special.UNKNOWN;
        }
        var values = page.stream()
                .mapToLong(fieldId == definition.timeFieldId() ? Row::time : Row::meter)
                .summaryStatistics();
        return new ValueRange.Numbers(values.getMin(), values.getMax());
    }

    private ColumnBatch batchOf(List<Row> page) {
        BatchBuilder batch = new BatchBuilder(
                Stream.concat(Stream.of(Column.PARTITION, Column.POSITION), definition.schema().columns().stream())
                        .toList());
        boolean isText = definition.keyColumn().orElseThrow().type().equals(ColumnType.TEXT);
        for (Row row : page) {
            batch.addRow(
                    row.partition,
                    row.position,
                    isText ? "meter".repeat((int) row.meter) : (Object) row.meter,
                    LocalDateTime.ofEpochSecond(0, (int) row.time * 1_000, ZoneOffset.UTC),
                    row.version,
                    row.note);
        }
        return batch.build();
    }
}
