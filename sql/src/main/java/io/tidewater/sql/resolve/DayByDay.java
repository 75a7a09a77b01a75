package io.tidewater.sql.resolve;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.DayRuns;
import io.tidewater.spi.lake.Days;
import io.tidewater.spi.lake.TableVersion;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a large table with a primary key one run of days after another. The time is part of the key, so no row depends on another
 * day's, and the engine holds or spills only one run's rows. One thread reads it.
 */
final class DayByDay implements BatchStream {
    /** A statement over fewer rows costs more to start than to hold. */
    private static final long RUN_ROWS = 1_000_000;

    private static final long PATIENCE_MILLIS = 2_000;

    private final Iterator<Days> runs;
    private final Function<Days, BatchStream> open;
    private volatile BatchStream current;

    /** @param open its streams must also be closed by an owner, for a close from another thread */
    DayByDay(List<Days> runs, Function<Days, BatchStream> open) {
        this.runs = runs.iterator();
        this.open = open;
        this.current = open.apply(this.runs.next());
    }

    /**
     * Runs of days, latest first, of which exactly one has each wanted time. They only go by the files that are known, and there are
     * none if those do not call for two.
     */
    static List<Days> runsOf(
            long tableId, Column time, List<ColumnFilter> filters, Catalog catalog, Deadline deadline) {
        DayRuns planner = new DayRuns(Days.ALL);
        Deadline soon = deadline.atMostMillis(PATIENCE_MILLIS);
        CompletableFuture<TableVersion> pinned = catalog.pin(tableId, soon);
        try (Stream<DataFile> files = soon.await(pinned).files(filters, null, soon)) {
            files.forEach(file -> planner.add(Days.of(time, file), file.rowCount()));
        } catch (TidewaterException e) {
            if (!e.code().isTransient()) {
                throw e;
            }
            return List.of();
        } finally {
            pinned.thenAccept(TableVersion::close);
        }
        List<DayRuns.Run> found = planner.runs(RUN_ROWS);
        List<Days> runs = new ArrayList<>();
        for (int at = found.size() - 1, last = Days.NO_TIME - 1; at >= 0 && found.size() > 1; at--) {
            int first = at == 0 ? Days.ALL.first() : found.get(at).days().first();
            if (first <= last) {
                runs.add(new Days(first, last));
                last = first - 1;
            }
        }
        runs.removeIf(run -> filters.stream().anyMatch(run.filtersOn(time).getFirst()::excludes));
        return runs.size() > 1 ? runs : List.of();
    }

    @Override
    public List<ResultColumn> columns() {
        return current.columns();
    }

    @Override
    public @Nullable ColumnBatch next() {
        ColumnBatch batch = current.next();
        while (batch == null && runs.hasNext()) {
            current.close();
            current = open.apply(runs.next());
            batch = current.next();
        }
        return batch;
    }

    @Override
    public void letGo() {
        current.letGo();
    }

    @Override
    public void close() {
        current.close();
    }
}
