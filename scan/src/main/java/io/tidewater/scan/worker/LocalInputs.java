package io.tidewater.scan.worker;

import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.CutExpiry;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.task.Part;
import io.tidewater.scan.task.TableRead;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One statement's tables as the engine's inputs. Their files stay in this node's cache until it is closed. Hot rows come through a
 * scan, and so does a whole table if the cache has no room or a file cannot be had. One thread adds, and any may close.
 */
public final class LocalInputs implements AutoCloseable {
    private static final int MAX_FILES = 2_048;

    private final LocalTables.Dependencies dependencies;
    private final Deadline deadline;
    private final Runnable check;
    private final Map<String, Input> inputs = new HashMap<>();
    private final Queue<LocalFiles> held = new ConcurrentLinkedQueue<>();
    private volatile boolean isClosed;

    /** Rows of a table, among which may be some of other parts. */
    record Rows(Input input, boolean mayHaveNullKeys) {}

    LocalInputs(LocalTables.Dependencies dependencies, Deadline deadline, Runnable check) {
        this.dependencies = dependencies;
        this.deadline = deadline;
        this.check = check;
    }

    /** Fetches what is needed of a table. The part counts only if the read is split. */
    public void add(String name, TableRead read, Part part) {
        Column key = read.splitBy();
        List<String> selects = new ArrayList<>();
        for (Rows rows : rowsOf(read, part)) {
            String own = name + "_" + selects.size();
            inputs.put(own, rows.input());
            selects.add("FROM " + own + (key == null ? "" : " WHERE " + part.conditionOn(key, rows.mayHaveNullKeys())));
        }
        List<String> ctes = new ArrayList<>(
                List.of("%s AS NOT MATERIALIZED (%s)".formatted(TableRead.ROWS, String.join(" UNION ALL ", selects))));
        read.joined().forEach((other, rows) -> {
            inputs.put(name + "_" + other, rows);
            ctes.add("%s AS (FROM %s_%s)".formatted(other, name, other));
        });
        inputs.put(name, new Input.Select("WITH %s %s".formatted(String.join(", ", ctes), read.select())));
    }

    public Map<String, Input> byName() {
        return inputs;
    }

    @Override
    public void close() {
        isClosed = true;
        for (LocalFiles files = held.poll(); files != null; files = held.poll()) {
            files.close();
        }
    }

    private List<Rows> rowsOf(TableRead read, Part part) {
        if (read.generation() > 0
                && dependencies
                                .cluster()
                                .state()
                                .table(read.cut().tableId())
                                .definition()
                                .erasures()
                                .generation()
                        < read.generation()) {
            deadline.await(dependencies.cluster().refresh(deadline));
        }
        long fileRows = 0;
        try (TableVersion version = dependencies.pin(read, deadline)) {
            TableDefinition table =
                    dependencies.cluster().state().table(read.cut().tableId()).definition();
            PositionRanges hot = read.hotRanges(version.boundary());
            PositionRanges cold = PositionRanges.upTo(read.cut().positions()).minus(hot);
            CutExpiry.check(
                    read.cut(), version.floors(), cold, table.timeColumn().orElse(null), read.filters());
            List<DataFile> listed;
            try (Stream<DataFile> files =
                    cold.isEmpty() ? Stream.empty() : version.files(filtersOf(read, part, true), null, deadline)) {
                listed = files.limit(MAX_FILES + 1L).toList();
            }
            fileRows = listed.stream().mapToLong(DataFile::rowCount).sum();
            if (listed.size() <= MAX_FILES) {
                boolean hasLaterRows = !cold.equals(PositionRanges.upTo(version.boundary()));
                List<Rows> rows =
                        fetch(new LocalFiles(dependencies, table, read, part, hasLaterRows ? cold : null), listed);
                if (!hot.isEmpty()) {
                    rows.add(scanned(read, part, hot, read.hotRows(version.boundary())));
                }
                return rows.isEmpty()
                        ? List.of(new Rows(new Input.Batches(Results.columnsOf(read.columns()), List.of()), false))
                        : rows;
            }
        } catch (TidewaterException | CompletionException e) {
            check();
            if (!TidewaterException.from(e).code().isTransient()) {
                throw TidewaterException.from(e);
            }
        }
        return List.of(scanned(read, part, null, fileRows));
    }

    private List<Rows> fetch(LocalFiles files, List<DataFile> listed) {
        try {
            List<Rows> rows = files.open(listed, deadline, this::check);
            held.add(files);
            if (isClosed) {
                close();
            }
            return rows;
        } catch (RuntimeException | Error e) {
            files.close();
            throw e;
        }
    }

    private Rows scanned(TableRead read, Part part, @Nullable PositionRanges only, long rows) {
        ScanRequest request = new ScanRequest(read.cut(), only, read.columns(), filtersOf(read, part, true), null, true)
                .with(read.mask());
        return new Rows(
                new Input.Reopened(
                        Results.columnsOf(read.columns()),
                        () -> dependencies.scans().scan(request, deadline),
                        rows),
                true);
    }

    /** The read's filters, and one for the part's range unless that would lose its nulls. */
    static List<ColumnFilter> filtersOf(TableRead read, Part part, boolean mayHaveNullKeys) {
        Column key = read.splitBy();
        return key == null || (mayHaveNullKeys && part.mayHaveNulls())
                ? read.filters()
                : Stream.concat(read.filters().stream(), part.filtersOn(key).stream())
                        .toList();
    }

    private void check() {
        check.run();
        if (isClosed) {
            throw QueryErrors.cancelled();
        }
    }
}
