package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.Laggard;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.spi.stage.Cuts;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The one cut at which a statement reads each of its tables, with that table's views and indexes. */
final class Snapshot {
    private static final long FRESH_MILLIS = 1_000;

    private final Map<Long, Cuts.Chosen> chosen = new LinkedHashMap<>();
    private final Map<Long, Long> estimates = new HashMap<>();
    private final TableSizes sizes;
    private final long smallRows;
    private final RunningQuery query;
    private final Readers readers;
    private final Deadline fresh = Deadline.afterMillis(FRESH_MILLIS);

    /** Blocks until the cuts are chosen. A table of up to {@code smallRows} counts as small. */
    Snapshot(Collection<Long> tableIds, Readers readers, long smallRows, RunningQuery query) {
        this.sizes = new TableSizes(readers.catalog());
        this.smallRows = smallRows;
        this.query = query;
        this.readers = readers;
        chosen.putAll(choose(tableIds));
    }

    /**
     * Moves to the latest cuts if the statement has waited long since it chose these. Rows of an old cut cost more to read, which
     * would keep a backlog of queries from ever clearing. Call it before any row is read.
     */
    void renewIfOld() {
        if (fresh.hasPassed() && query.request().at().isEmpty()) {
            choose(chosen.keySet()).forEach((tableId, latest) -> {
                // The plan was made for the first cut's schema.
                if (latest.cut().schemaVersion() == cut(tableId).schemaVersion()) {
                    chosen.put(tableId, latest);
                }
            });
        }
    }

    private Map<Long, Cuts.Chosen> choose(Collection<Long> tableIds) {
        QueryRequest request = query.request();
        Map<Long, CompletableFuture<Cuts.Chosen>> choices = new LinkedHashMap<>();
        for (long tableId : tableIds) {
            choices.computeIfAbsent(
                    tableId,
                    _ -> readers.cuts()
                            .get()
                            .choose(tableId, request.after(), request.at(), request.staleOk(), query.deadline()));
        }
        Map<Long, Cuts.Chosen> cuts = new LinkedHashMap<>();
        choices.forEach((tableId, choice) -> cuts.put(tableId, query.await(choice)));
        return cuts;
    }

    Cut cut(long tableId) {
        return Objects.requireNonNull(chosen.get(tableId)).cut();
    }

    Token token() {
        return Token.of(chosen.values().stream().map(Cuts.Chosen::cut).toList());
    }

    List<Laggard> behind() {
        return chosen.values().stream().flatMap(cut -> cut.behind().stream()).toList();
    }

    /** Only the statement's own thread may ask about sizes. */
    long estimatedRows(long tableId) {
        return estimates.computeIfAbsent(tableId, _ -> sizes.estimateRows(cut(tableId), query.deadline()));
    }

    boolean isSmall(long tableId) {
        return estimatedRows(tableId) <= smallRows;
    }

    Set<Long> smallTables() {
        return chosen.keySet().stream().filter(this::isSmall).collect(Collectors.toUnmodifiableSet());
    }
}
