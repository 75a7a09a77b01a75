package io.tidewater.scan.worker;

import io.tidewater.columns.parquet.SampleRows;
import io.tidewater.columns.parquet.TableFiles;
import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.table.TableDefinition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Every row ever written to one table, and its catalog versions over real files. */
final class FakeTable {
    record Version(long[] boundary, List<DataFile> files, Floors floors) {}

    volatile TableDefinition definition;

    private final Path store;
    private final TableFiles parquet;
    private final List<List<HotBatch>> logs = new ArrayList<>();
    private final long[] ends;
    private final List<Version> versions = new ArrayList<>();

    FakeTable(TableDefinition definition, Path store) {
        this.definition = definition;
        this.store = store;
        parquet = new TableFiles(() -> store.resolve(UUID.randomUUID().toString()), 4 << 20);
        ends = new long[definition.partitionCount()];
        versions.add(new Version(ends.clone(), List.of(), Floors.NONE));
        Arrays.fill(ends, Position.of(1, 0));
        Stream.generate(ArrayList<HotBatch>::new).limit(ends.length).forEach(logs::add);
    }

    synchronized void append(int partition, ColumnBatch batch) {
        logs.get(partition).add(new HotBatch(partition, ends[partition] + 1, batch, 0, batch.rowCount()));
        ends[partition] += batch.rowCount();
    }

    synchronized void startEpoch(int partition) {
        ends[partition] = Position.of(Position.epoch(ends[partition]) + 1, 0);
    }

    /** Starts an epoch at the durable end, as after the loss of every disk that had the later rows. */
    synchronized void loseBacklog(int partition) {
        logs.get(partition).removeIf(batch -> batch.firstPosition() > version(0).boundary()[partition]);
        startEpoch(partition);
    }

    synchronized CompletableFuture<Void> confirm(Token token) {
        boolean hasAll = token.marks().stream()
                .allMatch(mark -> Position.index(mark.position()) == 0
                        || !rowsIn(PositionRanges.of(mark.partition(), mark.position() - 1, mark.position()))
                                .isEmpty());
        return hasAll
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new TidewaterException(ErrorCode.POSITION_LOST, "A row is lost"));
    }

    synchronized Cut cut() {
        return new Cut(
                definition.id(),
                ends.clone(),
                definition.schema().version(),
                version(0).floors());
    }

    /** The version this many commits ago, or the first. */
    synchronized Version version(int age) {
        return versions.get(Math.max(0, versions.size() - 1 - age));
    }

    synchronized List<HotBatch> rowsIn(PositionRanges ranges) {
        List<HotBatch> rows = new ArrayList<>();
        for (int range = 0; range < ranges.size(); range++) {
            for (HotBatch batch : logs.get(ranges.partition(range))) {
                int from = Math.clamp(ranges.after(range) + 1 - batch.firstPosition(), 0, batch.toRow());
                int to = Math.clamp(ranges.through(range) + 1 - batch.firstPosition(), 0, batch.toRow());
                if (from < to) {
                    rows.add(new HotBatch(batch.partition(), batch.firstPosition(), batch.batch(), from, to));
                }
            }
        }
        return rows;
    }

    /** Makes every row durable. */
    synchronized void seal(String writer) {
        PositionRanges ranges = PositionRanges.between(version(0).boundary(), ends);
        List<HotBatch> rows = rowsIn(ranges);
        List<DataFile> files = new ArrayList<>(version(0).files());
        if (!rows.isEmpty()) {
            files.add(fileOf(parquet.seal(definition, SampleRows.pinned(rows, ranges)), 0, writer));
        }
        versions.add(new Version(ends.clone(), files, version(0).floors()));
    }

    synchronized long numberOf(Version version) {
        return versions.indexOf(version) + 1L;
    }

    /** Sets a floor for the sealed rows, and leaves the files as they are. */
    synchronized void setFloor(long micros) {
        Version last = version(0);
        versions.add(
                new Version(last.boundary(), last.files(), last.floors().plus(Floors.of(micros, last.boundary()))));
    }

    synchronized void compact(long floorMicros) {
        Floors floors =
                version(0).floors().plus(Floors.of(floorMicros, version(0).boundary()));
        List<Path> inputs = version(0).files().stream()
                .map(file -> store.resolve(file.key()))
                .toList();
        List<DataFile> files = parquet.merge(definition, inputs, new ParquetFiles.Merge(true, 1 << 30, floors)).stream()
                .map(file -> fileOf(file, 1, ""))
                .toList();
        versions.add(new Version(version(0).boundary(), files, floors));
    }

    private static DataFile fileOf(ParquetFiles.Written file, int level, String writer) {
        return new DataFile(
                file.path().getFileName().toString(), file.sizeBytes(), file.rowCount(), level, writer, file.bounds());
    }
}
