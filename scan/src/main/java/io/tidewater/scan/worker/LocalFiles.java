package io.tidewater.scan.worker;

import io.tidewater.columns.filter.PositionLookup;
import io.tidewater.columns.filter.Removal;
import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.parquet.FileRead;
import io.tidewater.columns.parquet.FileSource;
import io.tidewater.columns.parquet.FileStatistics;
import io.tidewater.columns.parquet.Footer;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.OpenLists;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.engine.RangeLookup;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.task.Part;
import io.tidewater.scan.task.ScanSpec;
import io.tidewater.scan.task.TableRead;
import io.tidewater.scan.worker.LocalInputs.Rows;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.objects.FileCache.Piece;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of one {@link TableRead}. DuckDB reads most of them itself, and only the row groups of the part's range are fetched.
 * It cannot skip pages, leave out dead rows or what retention has removed, or pass over values that are too wide for the cut. Where that matters,
 * Java picks the rows into a spool.
 */
final class LocalFiles implements AutoCloseable {

    private static final long PICKING_BYTES = 8 << 20;

    /** Files that are alike in this can be read together. */
    private record Kind(List<Column> columns, boolean mayHaveNullKeys) {}

    private sealed interface Way {}

    private record Skipped() implements Way {}

    private record Picked(RowFilter filter) implements Way {}

    private record InEngine(Kind kind, List<Footer> runs, List<Piece> pieces, long fileRows) implements Way {}

    private record Ready(Kind kind, Path path, long rows) {}

    private final LocalTables.Dependencies dependencies;
    private final TableRead read;
    private final Part part;
    private final @Nullable PositionRanges only;
    private final @Nullable Removal removal;
    private final RowFilter inRange;
    private final RowFilter withNulls;
    private final List<Integer> fields;
    private final Engine.Spool picked;
    private final List<FileSource> opened = new ArrayList<>();
    private long leasedBytes;

    /** @param only the positions to read, or null for all */
    LocalFiles(
            LocalTables.Dependencies dependencies,
            TableDefinition table,
            TableRead read,
            Part part,
            @Nullable PositionRanges only) {
        this.dependencies = dependencies;
        this.read = read;
        this.part = part;
        this.only = only;
        removal = Removal.of(table.timeColumn().orElse(null), read.cut().floors());
        picked = dependencies.engine().newSpool(Results.columnsOf(read.columns()));
        inRange = newFilter(table, false);
        withNulls = newFilter(table, true);
        fields = inRange.fieldsRead(only != null);
    }

    /** Fails with a transient error if there is no room for the files. */
    List<Rows> open(List<DataFile> listed, Deadline deadline, Runnable check) {
        try (OpenLists lists = new OpenLists(dependencies.files().cache(), deadline)) {
            if (read.mask() != null) {
                PositionLookup live = lists.open(read.mask());
                inRange.keepOnly(live);
                withNulls.keepOnly(live);
            }
            return fetchAndPick(listed, deadline, check);
        }
    }

    private List<Rows> fetchAndPick(List<DataFile> listed, Deadline deadline, Runnable check) {
        Queue<Ready> ready = new ConcurrentLinkedQueue<>();
        dependencies.inRounds(listed, deadline, files -> fetchAndPick(files, ready, deadline, check));
        inRange.flush();
        withNulls.flush();
        List<Rows> rows = new ArrayList<>();
        ready.stream()
                .collect(Collectors.groupingBy(Ready::kind))
                .forEach((kind, alike) -> rows.add(together(kind, alike)));
        if (picked.rowCount() > 0) {
            rows.add(new Rows(picked.input(), true));
        }
        return rows;
    }

    private void fetchAndPick(OpenFiles files, Queue<Ready> ready, Deadline deadline, Runnable check) {
        Map<FileSource, Way> ways = new ConcurrentHashMap<>();
        lease(files.prepare((file, footer) -> {
            Way way = wayFor(file, footer);
            ways.put(file, way);
            return way;
        }));
        opened.addAll(files.keepLeases());
        List<Optional<FileRead>> picks = files.prepareInParallel((file, footer) -> {
            check.run();
            Way way = ways.get(file);
            if (way instanceof InEngine wanted) {
                ready.add(new Ready(wanted.kind(), file.fetch(wanted.pieces()), wanted.fileRows()));
                for (Footer run : wanted.runs()) {
                    run.verify(file, fields);
                }
            }
            return way instanceof Picked(RowFilter filter)
                    ? Optional.of(
                            new FileRead(file, footer, filter, only == null ? null : new RangeLookup(only)::contains))
                    : Optional.empty();
        });
        for (int index = 0; index < picks.size(); index++) {
            FileRead pick = picks.get(index).orElse(null);
            if (pick != null) {
                long bytes = PICKING_BYTES + 4 * pick.rowBytes();
                try (MemoryPool.Reservation _ = dependencies.memory().forRequest(bytes, deadline, check)) {
                    pick.run(check);
                } catch (IOException | IndexOutOfBoundsException e) {
                    throw files.unreadable(index, e);
                }
            }
        }
    }

    @Override
    public void close() {
        dependencies.leasableBytes().addAndGet(leasedBytes);
        opened.forEach(FileSource::close);
        picked.close();
    }

    private Way wayFor(FileSource file, Footer footer) throws IOException {
        Column key = read.splitBy();
        boolean mayHaveNulls = key != null && part.mayHaveNulls() && FileStatistics.mayHaveNulls(footer, key.fieldId());
        RowFilter filter = mayHaveNulls ? withNulls : inRange;
        long rowsInPages = FileStatistics.rowsInPages(file, footer, filter);
        if (rowsInPages == 0) {
            return new Skipped();
        }
        List<Column> stored = FileStatistics.columnsOf(footer);
        // DuckDB skips row groups by a plain range of a column that needs no cast.
        boolean skips = key != null
                && !mayHaveNulls
                && stored.stream()
                        .anyMatch(column -> column.fieldId() == key.fieldId()
                                && column.type().equals(key.type()));
        List<Footer> runs = key != null && skips
                ? FileStatistics.runsFor(footer, new RowFilter(List.of(key), part.filtersOn(key), List.of(), _ -> {}))
                : List.of(footer);
        if (!footer.fitsIn(read.columns())
                || (read.mask() != null && !read.mask().effectOn(footer).keepsAll())
                || (removal != null && footer.anyGroup(removal::mayApply))
                || rowsInPages * FileStatistics.PICKING_COST
                        < runs.stream().mapToLong(Footer::rowCount).sum()) {
            return new Picked(filter);
        }
        List<Piece> pieces = new ArrayList<>();
        runs.forEach(run -> pieces.addAll(run.piecesFor(fields)));
        return new InEngine(new Kind(stored, mayHaveNulls), runs, pieces, footer.rowCount());
    }

    private RowFilter newFilter(TableDefinition table, boolean mayHaveNullKeys) {
        List<ColumnFilter> filters = LocalInputs.filtersOf(read, part, mayHaveNullKeys);
        return ScanSpec.of(table, new ScanRequest(read.cut(), null, read.columns(), filters, null))
                .filter(batch -> {
                    if (!picked.add(batch)) {
                        throw QueryErrors.overloaded("The spill folder is full");
                    }
                });
    }

    private void lease(List<Way> ways) {
        long bytes = ways.stream()
                .flatMap(way -> way instanceof InEngine wanted ? wanted.pieces().stream() : Stream.empty())
                .mapToLong(Piece::length)
                .sum();
        leasedBytes += bytes;
        if (dependencies.leasableBytes().addAndGet(-bytes) < 0) {
            throw QueryErrors.overloaded("The file cache has no room for the table");
        }
    }

    /** DuckDB takes every file to be as large as the first, so the one that is nearest to their mean comes first. */
    private Rows together(Kind kind, List<Ready> files) {
        double mean = files.stream().mapToLong(Ready::rows).average().orElseThrow();
        List<Path> paths = files.stream()
                .sorted(Comparator.comparingDouble(file -> Math.abs(Math.log(file.rows() / mean))))
                .map(Ready::path)
                .toList();
        Input.Files alike = new Input.Files(paths, only, null, kind.columns());
        return new Rows(new Input.TableRows(read.columns(), List.of(), List.of(alike)), kind.mayHaveNullKeys());
    }
}
