package io.tidewater.query;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.Build;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.FileRange;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.ScanStatistics;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.testing.ReadOnlyCluster;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.log.PartitionLogs;
import io.tidewater.spi.table.TableDefinition;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One table's rows, leaders and tiers in memory. One thread changes it, and any may read it. */
final class TableModel {
    /** Rows that {@link Scans} have read, for queries and for backfills. */
    final AtomicLong queriedRows = new AtomicLong();

    final AtomicLong backfilledRows = new AtomicLong();

    private final FileModel files = new FileModel();
    private final List<HotBatch> rows = new ArrayList<>();
    private final List<Assignment> assignments = new ArrayList<>();
    private final Map<String, Member> members = new HashMap<>();
    /** A scan may leave out the rows that fail its filters, or may not. */
    volatile boolean appliesFilters;

    volatile Runnable beforeLookingUpEpochs = () -> {};

    private final ReadOnlyCluster controller = new ReadOnlyCluster(() -> this.state);
    private final List<LongConsumer> progressListeners = new CopyOnWriteArrayList<>();
    private final List<LongConsumer> versionListeners = new CopyOnWriteArrayList<>();
    private final long[] replicated;
    private volatile long[] durable;
    private volatile long[] evicted;
    private volatile Floors floors = Floors.NONE;
    private volatile ClusterState state = ClusterState.UNKNOWN;
    private volatile TableDefinition definition;
    private volatile PositionRanges lost = PositionRanges.EMPTY;
    private long incarnation = 1;
    private boolean dropped;

    TableModel(TableDefinition definition, List<String> nodes) {
        this.definition = definition;
        controller.setFeatureLevel(Build.STABLE_LEVEL);
        replicated = new long[definition.partitionCount()];
        durable = replicated.clone();
        evicted = replicated.clone();
        for (int partition = 0; partition < replicated.length; partition++) {
            assignments.add(new Assignment(1, nodes.get(partition % nodes.size()), 1, nodes, nodes));
            replicated[partition] = Position.of(1, 0);
        }
    }

    TableDefinition definition() {
        return definition;
    }

    String leader(int partition) {
        return state.table(definition.id()).leader(partition);
    }

    synchronized Cut cut() {
        return new Cut(definition.id(), replicated.clone(), definition.schema().version(), floors);
    }

    void write(int partition, ColumnBatch batch) {
        synchronized (this) {
            rows.add(new HotBatch(partition, replicated[partition] + 1, batch, 0, batch.rowCount()));
            replicated[partition] += batch.rowCount();
        }
        progressListeners.forEach(listener -> listener.accept(definition.id()));
    }

    /** Makes all rows durable, and evicts those that already were. */
    void seal() {
        synchronized (this) {
            files.seal(slices(PositionRanges.between(durable, replicated)), definition);
            evicted = durable;
            durable = replicated.clone();
        }
        versionListeners.forEach(listener -> listener.accept(definition.id()));
    }

    /** Merges all files into one for each day, as compaction does. */
    synchronized void compact() {
        files.rewriteByDay(slices(PositionRanges.upTo(durable)), definition);
    }

    /** Removes the durable rows before a time. */
    void setFloor(long micros) {
        floors = floors.plus(Floors.of(micros, durable));
        versionListeners.forEach(listener -> listener.accept(definition.id()));
    }

    void move(int partition, String leader) {
        synchronized (this) {
            Assignment old = assignments.get(partition);
            assignments.set(partition, new Assignment(old.epoch() + 1, leader, 1, old.replicas(), old.replicas()));
            replicated[partition] = Position.of(old.epoch() + 1, 0);
        }
        publish();
    }

    /** Loses all that is not durable, as when every disk is lost. */
    void restore() {
        synchronized (this) {
            rows.removeIf(batch -> batch.firstPosition() > durable[batch.partition()]);
            evicted = durable;
            incarnation++;
        }
        for (int partition = 0; partition < replicated.length; partition++) {
            move(partition, leader(partition));
        }
    }

    /** Restores from an old copy of the store, in which the table ends here. */
    void restore(long[] boundary) {
        lost = lost.plus(PositionRanges.between(boundary, durable));
        durable = boundary;
        restore();
        compact();
    }

    /** Loses one partition's rows that are not durable, as when all its replicas lose their disks. */
    void loseReplicas(int partition, String leader) {
        synchronized (this) {
            rows.removeIf(batch -> batch.partition() == partition && batch.firstPosition() > durable[partition]);
            lost = lost.plus(PositionRanges.of(partition, durable[partition], replicated[partition]));
        }
        move(partition, leader);
    }

    /** Only its waits work. */
    PartitionLogs logs() {
        InvocationHandler await = (_, _, arguments) -> ((List<?>) arguments[0])
                        .stream()
                                .map(Token.Mark.class::cast)
                                .anyMatch(mark -> lost.contains(mark.partition(), mark.position()))
                ? CompletableFuture.failedFuture(new TidewaterException(ErrorCode.POSITION_LOST, "Lost"))
                : CompletableFuture.completedFuture(null);
        return (PartitionLogs)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {PartitionLogs.class}, await);
    }

    void setMember(String id, Member.State memberState) {
        members.put(id, new Member(id, 1, "", "", "", Set.of(), memberState, true));
        publish();
    }

    void define(TableDefinition changed) {
        definition = changed;
        publish();
    }

    void drop() {
        dropped = true;
        publish();
    }

    private void publish() {
        String committer = members.values().stream()
                .filter(member -> member.state() == Member.State.UP)
                .map(Member::id)
                .max(String::compareTo)
                .orElse("");
        TablePlacement placement = new TablePlacement(definition, List.copyOf(assignments), committer, 1);
        state = new ClusterState(
                state.version() + 1,
                incarnation,
                Map.copyOf(members),
                dropped ? Map.of() : Map.of(definition.id(), placement));
        controller.announce();
    }

    /** The truth: these columns of every row within the cut. */
    Input rowsAt(Cut cut, PositionRanges only, List<Column> columns) {
        PositionRanges all = PositionRanges.upTo(cut.positions());
        List<HotBatch> slices = slices(only == null ? all : all.intersect(only));
        return new Input.TableRows(columns, cut.floors().isEmpty() ? slices : kept(slices, cut.floors()), List.of());
    }

    private List<HotBatch> kept(List<HotBatch> slices, Floors removed) {
        List<HotBatch> runs = new ArrayList<>();
        for (HotBatch slice : slices) {
            ColumnVector times = slice.batch().column(slice.batch().indexOf(definition.timeFieldId()));
            int from = slice.fromRow();
            for (int row = from; row <= slice.toRow(); row++) {
                if (row == slice.toRow()
                        || (!times.isNull(row)
                                && removed.removes(
                                        slice.partition(), slice.firstPosition() + row, times.longAt(row)))) {
                    if (row > from) {
                        runs.add(new HotBatch(slice.partition(), slice.firstPosition(), slice.batch(), from, row));
                    }
                    from = row + 1;
                }
            }
        }
        return runs;
    }

    private synchronized List<HotBatch> slices(PositionRanges ranges) {
        List<HotBatch> slices = new ArrayList<>();
        for (int range = 0; range < ranges.size(); range++) {
            for (HotBatch batch : rows) {
                int from = Math.clamp(ranges.after(range) + 1 - batch.firstPosition(), 0, batch.toRow());
                int to = Math.clamp(ranges.through(range) + 1 - batch.firstPosition(), 0, batch.toRow());
                if (batch.partition() == ranges.partition(range) && from < to) {
                    slices.add(new HotBatch(batch.partition(), batch.firstPosition(), batch.batch(), from, to));
                }
            }
        }
        return slices;
    }

    HotTier hotTier(String nodeId) {
        record Pinned(PositionRanges covered, List<HotBatch> batches) implements HotRows {
            @Override
            public void close() {}
        }
        return new HotTier() {
            @Override
            public HotRows pin(long tableId, PositionRanges wanted) {
                PositionRanges covered = wanted.intersect(PositionRanges.between(evicted, cut().positions()));
                return new Pinned(covered, slices(covered));
            }

            @Override
            public long[] ledPositions(long tableId) {
                synchronized (TableModel.this) {
                    long[] led = new long[replicated.length];
                    Arrays.setAll(led, at -> assignments.get(at).leader().equals(nodeId) ? replicated[at] : -1);
                    return led;
                }
            }

            @Override
            public void onProgress(LongConsumer listener) {
                progressListeners.add(listener);
            }
        };
    }

    Scans scans(Engine engine) {
        return new Scans() {
            @Override
            public Result scan(ScanRequest request, Deadline deadline) {
                boolean isBackfill = Thread.currentThread().getName().matches("stage-(backfill|gaps).*");
                return run(engine, request, isBackfill ? backfilledRows : queriedRows, deadline);
            }

            @Override
            public Result scanHere(ScanRequest request, List<FileRange> parts, Deadline deadline) {
                PositionRanges inFiles = files.rangesOf(parts);
                ScanRequest narrowed = new ScanRequest(
                        request.cut(), inFiles.intersect(request.only()), request.columns(), request.filters(), null);
                return run(engine, narrowed, backfilledRows, deadline);
            }
        };
    }

    private Scans.Result run(Engine engine, ScanRequest request, AtomicLong counter, Deadline deadline) {
        if (!Thread.currentThread().getName().startsWith("stage-backfill-slice")
                && floors.highestBeyond(
                                request.cut().floors(),
                                PositionRanges.upTo(request.cut().positions()))
                        != Floors.NO_TIME) {
            throw new TidewaterException(ErrorCode.CUT_EXPIRED, "The cut has expired");
        }
        Input.TableRows input = (Input.TableRows) rowsAt(request.cut(), request.only(), request.columns());
        counter.addAndGet(input.hot().stream().mapToLong(HotBatch::rowCount).sum());
        ScanRequest.Fragment fragment = request.fragment() == null
                ? new ScanRequest.Fragment("t", EngineStatement.of("SELECT * FROM t"))
                : request.fragment();
        EngineStatement statement = fragment.statement();
        return new Scanned(engine.run(
                new EngineStatement(
                        statement.sql(),
                        statement.parameters(),
                        Map.of(fragment.inputName(), filtered(input, request))),
                deadline));
    }

    private Input filtered(Input.TableRows input, ScanRequest request) {
        if (!appliesFilters) {
            return input;
        }
        List<ColumnBatch> kept = new ArrayList<>();
        RowFilter filter = new RowFilter(request.columns(), request.filters(), request.columns(), kept::add);
        filter.addAll(input.hot(), () -> {});
        filter.flush();
        return new Input.Batches(Results.columnsOf(request.columns()), kept);
    }

    private record Scanned(BatchStream stream) implements Scans.Result {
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

    private record Version(long version, long[] boundary, Floors floors, List<DataFile> files) implements TableVersion {
        @Override
        public int schemaVersion() {
            return 1;
        }

        @Override
        public Stream<DataFile> files(List<ColumnFilter> filters, long[] after, Deadline deadline) {
            return files.stream();
        }

        @Override
        public void close() {}
    }

    Catalog catalog() {
        return new Catalog() {
            @Override
            public CompletableFuture<TableVersion> pin(long tableId, Deadline deadline) {
                synchronized (TableModel.this) {
                    return CompletableFuture.completedFuture(new Version(1, durable, floors, files.listed()));
                }
            }

            @Override
            public CompletableFuture<TableVersion> pinCurrent(long tableId, Deadline deadline) {
                return pin(tableId, deadline);
            }

            @Override
            public long[] knownBoundary(long tableId) {
                return durable;
            }

            @Override
            public boolean isDurable(long tableId, long[] positions, Deadline deadline) {
                return IntStream.range(0, positions.length)
                        .allMatch(at -> positions[at] <= durable[at] && !lost.contains(at, positions[at]));
            }

            @Override
            public Map<Token.Mark, Long> lastRowsBefore(long tableId, List<Token.Mark> starts, Deadline deadline) {
                beforeLookingUpEpochs.run();
                return starts.stream()
                        .filter(start -> start.position() <= durable[start.partition()])
                        .collect(Collectors.toMap(
                                start -> start,
                                start -> slices(PositionRanges.of(start.partition(), 0, start.position())).stream()
                                        .mapToLong(batch -> batch.firstPosition() + batch.toRow() - 1)
                                        .reduce(Position.NONE, Math::max)));
            }

            @Override
            public void onVersion(LongConsumer listener) {
                versionListeners.add(listener);
            }

            @Override
            public void sealNow(long tableId) {
                seal();
            }
        };
    }

    ReadOnlyCluster cluster() {
        return controller;
    }
}
