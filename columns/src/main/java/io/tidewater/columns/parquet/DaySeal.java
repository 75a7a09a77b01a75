package io.tidewater.columns.parquet;

import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * One large seal, which writes a file for each day that has enough rows. Packed batches go to a {@link RecordWriter}, a tile at a time.
 * What does not suit that is left to the caller, in slices for a {@link SortingWriter}.
 */
final class DaySeal {
    interface SliceWriter {
        void write(List<Slice> slices) throws IOException;
    }

    private final TableDefinition table;
    private final MemoryPool pool;
    private final long maxBytes;
    private final long recentMicros;
    private final long rowCount;
    private final BitSet fields = new BitSet();
    private final Days days;
    private final Tiles tiles;
    private final HotSlices rest;

    /**
     * @param maxBytes the most heap that a tile or a slice takes
     * @param recentMicros earlier rows get row groups of their own, which reads of recent time can skip
     */
    DaySeal(TableDefinition table, List<HotBatch> batches, MemoryPool pool, long maxBytes, long recentMicros) {
        this.table = table;
        this.pool = pool;
        this.maxBytes = maxBytes;
        this.recentMicros = recentMicros;
        rowCount = batches.stream().mapToLong(HotBatch::rowCount).sum();
        tiles = new Tiles(table, batches, recentMicros, fields);
        rest = new HotSlices(table, tiles.rest, maxBytes, fields, rowCount);
        Column time = table.timeColumn().orElse(null);
        days = time == null
                ? Days.listing(LongStream.empty())
                : SealDays.choose(
                        batches,
                        time,
                        rest.columns().all().size(),
                        rowCount,
                        TimeUnit.MILLISECONDS.toDays(System.currentTimeMillis()));
    }

    FileColumns columns() {
        return rest.columns();
    }

    DayPartitioner partitioner() {
        return new DayPartitioner(days.size(), days::placeOf, days::dayAt);
    }

    void writeTo(OutputFiles outputs, SliceWriter others) throws IOException {
        for (List<HotBatch> unsuited : writeRecords(outputs)) {
            others.write(new HotSlices(table, unsuited, maxBytes, fields, rowCount).cut(recentMicros));
        }
        others.write(rest.cut(recentMicros));
    }

    /** Returns the tiles that do not suit. They wait, so that the writer's arrays are gone before others are made. */
    private List<List<HotBatch>> writeRecords(OutputFiles outputs) throws IOException {
        List<List<HotBatch>> unsuited = new ArrayList<>();
        try (RecordWriter writer = new RecordWriter(columns(), days, maxBytes / 2)) {
            for (List<HotBatch> tile : tiles.cut(days.size(), maxBytes)) {
                write(tile, writer, outputs, unsuited);
            }
        }
        return unsuited;
    }

    private void write(List<HotBatch> tile, RecordWriter writer, OutputFiles outputs, List<List<HotBatch>> unsuited)
            throws IOException {
        RecordLayout layout = RecordLayout.of(columns(), tile);
        int rows = tile.stream().mapToInt(HotBatch::rowCount).sum();
        long heapBytes = layout == null ? Long.MAX_VALUE : writer.heapBytes(layout, rows);
        if (layout != null && heapBytes <= maxBytes) {
            try (MemoryPool.Reservation _ = pool.forSeal(heapBytes + outputs.heapBytes())) {
                writer.write(layout, tile, outputs);
            }
        } else if (layout != null && tile.size() > 1) {
            write(tile.subList(0, tile.size() / 2), writer, outputs, unsuited);
            write(tile.subList(tile.size() / 2, tile.size()), writer, outputs, unsuited);
        } else {
            unsuited.add(tile);
        }
    }
}
