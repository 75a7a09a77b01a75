package io.tidewater.sql.testing;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.ScanStatistics;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Tables whose rows are all in one node's memory. Every read is at the latest cut, and a scan ignores its filters. */
public final class MemoryTables implements Cuts, Catalog, Scans {
    private static final String NODE = "n1";

    /** Those of the latest scan. */
    public volatile List<ColumnFilter> filters = List.of();

    private final Engine engine;
    private final Map<Long, TablePlacement> placements = new HashMap<>();
    private final Map<Long, List<HotBatch>> rows = new HashMap<>();
    private long version;

    MemoryTables(Engine engine) {
        this.engine = engine;
    }

    /** Adds a table, or replaces its definition. */
    public synchronized void define(TableDefinition table) {
        Assignment assignment = new Assignment(1, NODE, 1, List.of(NODE), List.of(NODE));
        placements.put(
                table.id(),
                new TablePlacement(table, Collections.nCopies(table.partitionCount(), assignment), NODE, 1));
        rows.putIfAbsent(table.id(), new ArrayList<>());
        version++;
    }

    /** Each batch goes to the partition after the last one's. */
    synchronized void write(TableDefinition table, ColumnBatch batch) {
        List<HotBatch> written = rows.get(table.id());
        int partition = written.size() % table.partitionCount();
        written.add(new HotBatch(partition, cut(table.id()).positions()[partition] + 1, batch, 0, batch.rowCount()));
    }

    public synchronized ClusterState state() {
        Member node = new Member(NODE, 1, "", "", "", Set.of(), Member.State.UP, true);
        return new ClusterState(version, 1, Map.of(NODE, node), Map.copyOf(placements));
    }

    public synchronized Cut cut(long tableId) {
        TableDefinition table = placements.get(tableId).definition();
        long[] positions = new long[table.partitionCount()];
        Arrays.fill(positions, Position.of(1, 0));
        rows.get(tableId).forEach(batch -> positions[batch.partition()] += batch.rowCount());
        return new Cut(tableId, positions, table.schema().version(), Floors.NONE);
    }

    @Override
    public Result scan(ScanRequest request, Deadline deadline) {
        if (request.mask() != null) {
            throw new UnsupportedOperationException("A scan with a mask");
        }
        filters = request.filters();
        PositionRanges all = PositionRanges.upTo(request.cut().positions());
        List<HotBatch> read =
                slices(request.cut().tableId(), request.only() == null ? all : all.intersect(request.only()));
        ScanRequest.Fragment fragment = request.fragment() == null
                ? new ScanRequest.Fragment("t", EngineStatement.of("SELECT * FROM t"))
                : request.fragment();
        Input input = new Input.TableRows(request.columns(), read, List.of());
        EngineStatement statement = fragment.statement();
        return new Scanned(engine.run(
                new EngineStatement(statement.sql(), statement.parameters(), Map.of(fragment.inputName(), input)),
                deadline));
    }

    private synchronized List<HotBatch> slices(long tableId, PositionRanges ranges) {
        List<HotBatch> slices = new ArrayList<>();
        for (int range = 0; range < ranges.size(); range++) {
            for (HotBatch batch : rows.get(tableId)) {
                int from = Math.clamp(ranges.after(range) + 1 - batch.firstPosition(), 0, batch.toRow());
                int to = Math.clamp(ranges.through(range) + 1 - batch.firstPosition(), 0, batch.toRow());
                if (batch.partition() == ranges.partition(range) && from < to) {
                    slices.add(new HotBatch(batch.partition(), batch.firstPosition(), batch.batch(), from, to));
                }
            }
        }
        return slices;
    }

    @Override
    public CompletableFuture<Chosen> choose(
            long tableId, List<Token> after, List<Token> at, boolean staleOk, Deadline deadline) {
        return CompletableFuture.completedFuture(new Chosen(cut(tableId), List.of()));
    }

    @Override
    public CompletableFuture<Void> await(List<Token> tokens, String stageName, Access access, Deadline deadline) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Cut> watermarkBeyond(
            long tableId, String stage, Cut start, Deadline wait, Deadline deadline) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Watermarks> watermarks(long tableId, Deadline deadline) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<TableVersion> pin(long tableId, Deadline deadline) {
        return CompletableFuture.completedFuture(new NoFiles(1, knownBoundary(tableId), Floors.NONE, 1));
    }

    @Override
    public CompletableFuture<TableVersion> pinCurrent(long tableId, Deadline deadline) {
        return pin(tableId, deadline);
    }

    @Override
    public long[] knownBoundary(long tableId) {
        return new long[cut(tableId).positions().length];
    }

    @Override
    public boolean isDurable(long tableId, long[] positions, Deadline deadline) {
        return false;
    }

    @Override
    public void onVersion(LongConsumer listener) {}

    @Override
    public void sealNow(long tableId) {
        throw new UnsupportedOperationException();
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record NoFiles(long version, long[] boundary, Floors floors, int schemaVersion) implements TableVersion {
        @Override
        public Stream<DataFile> files(List<ColumnFilter> filters, long[] after, Deadline deadline) {
            return Stream.empty();
        }

        @Override
        public void close() {}
    }

    private record Scanned(BatchStream stream) implements Result {
        @Override
        public ScanStatistics statistics() {
            return ScanStatistics.NONE;
        }

        @Override
        public List<ResultColumn> columns() {
            return stream.columns();
        }

        @Override
        public ColumnBatch next() {
            return stream.next();
        }

        @Override
        public void close() {
            stream.close();
        }
    }
}
