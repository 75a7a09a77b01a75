package io.tidewater.query;

import io.tidewater.core.PositionRanges;
import io.tidewater.scan.FileRange;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.table.TableDefinition;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which rows of a {@link TableModel} lie in which file. A replaced file can still be read, as a pinned one can. */
final class FileModel {
    private final Map<String, PositionRanges> contents = new ConcurrentHashMap<>();
    private volatile List<DataFile> listed = List.of();

    private record Row(int partition, long position, Long micros) {}

    List<DataFile> listed() {
        return listed;
    }

    /** Adds one file with rows of every partition and day. */
    void seal(List<HotBatch> batches, TableDefinition table) {
        List<Row> rows = rowsOf(batches, table);
        if (!rows.isEmpty()) {
            listed = Stream.concat(listed.stream(), Stream.of(write(rows, table)))
                    .toList();
        }
    }

    void rewriteByDay(List<HotBatch> all, TableDefinition table) {
        listed = rowsOf(all, table).stream()
                .collect(Collectors.groupingBy(row ->
                        row.micros == null ? Long.MAX_VALUE : Math.floorDiv(row.micros, TimeUnit.DAYS.toMicros(1))))
                .values()
                .stream()
                .map(rows -> write(rows, table))
                .toList();
    }

    /** A file is one row group, which starts at its first byte. */
    PositionRanges rangesOf(List<FileRange> parts) {
        return parts.stream()
                .filter(part -> part.fromByte() == 0)
                .map(part -> contents.get(part.file().key()))
                .reduce(PositionRanges.EMPTY, PositionRanges::plus);
    }

    private static List<Row> rowsOf(List<HotBatch> batches, TableDefinition table) {
        List<Row> rows = new ArrayList<>();
        for (HotBatch hot : batches) {
            int index = hot.batch().indexOf(table.timeFieldId());
            for (int row = hot.fromRow(); row < hot.toRow(); row++) {
                boolean hasTime = index >= 0 && !hot.batch().column(index).isNull(row);
                Long micros = hasTime ? hot.batch().column(index).longAt(row) : null;
                rows.add(new Row(hot.partition(), hot.firstPosition() + row, micros));
            }
        }
        return rows;
    }

    private DataFile write(List<Row> rows, TableDefinition table) {
        PositionRanges.Builder ranges = new PositionRanges.Builder();
        rows.forEach(row -> ranges.add(row.partition, row.position - 1, row.position));
        String key = "file-" + contents.size();
        contents.put(key, ranges.build());
        LongSummaryStatistics times = rows.stream()
                .filter(row -> row.micros != null)
                .mapToLong(Row::micros)
                .summaryStatistics();
        ColumnBounds bounds = new ColumnBounds(
                table.timeFieldId(), rows.size() - times.getCount(), bytesOf(times.getMin()), bytesOf(times.getMax()));
        return new DataFile(key, 100L * rows.size(), rows.size(), 0, "", List.of(bounds));
    }

    private static byte[] bytesOf(long value) {
        return ByteBuffer.allocate(Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(value)
                .array();
    }
}
