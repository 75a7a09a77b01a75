package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Level;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.Laggard;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.TableDefinition;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The one cut at which a statement reads each of its tables, with that table's views and indexes. */
final class StatementSnapshot {
    private static final long FRESH_MILLIS = 1_000;

    private final Map<Long, Cuts.Chosen> chosen = new LinkedHashMap<>();
    private final Map<Long, Long> estimates = new HashMap<>();
    private final TableSizes sizes;
    private final long smallRows;
    private final RunningQuery query;
    private final QueryReaders readers;
    private final SinceCuts since;
    private final List<Token> at;
    private final Deadline fresh = Deadline.afterMillis(FRESH_MILLIS);

    /** Blocks until the cuts are chosen. A table of up to {@code smallRows} counts as small. */
    StatementSnapshot(Collection<Long> tableIds, QueryReaders readers, long smallRows, RunningQuery query) {
        this.sizes = new TableSizes(readers.catalog());
        this.smallRows = smallRows;
        this.query = query;
        this.readers = readers;
        QueryRequest request = query.request();
        List<Token> starts = request.since();
        for (long tableId : starts.isEmpty() ? List.<Long>of() : tableIds) {
            starts = query.await(readers.cuts().get().admit(starts, tableId, query.deadline()));
        }
        since = new SinceCuts(starts, tableIds);
        at = request.follow() == null ? request.at() : List.of(awaitNewRows(request.follow(), Set.copyOf(tableIds)));
        Map<Long, CompletableFuture<Cuts.Chosen>> choices =
                query.once(Set.copyOf(tableIds), () -> beginChoosing(tableIds));
        choices.forEach((tableId, choice) -> {
            query.pauseFor(choice);
            chosen.put(tableId, query.await(choice));
        });
        // A watermark may lack the last floor.
        if (request.follow() != null || (request.withoutExpired() && !at.isEmpty())) {
            chosen.replaceAll((_, given) -> underFloorsInForce(given));
        }
    }

    private Cuts.Chosen underFloorsInForce(Cuts.Chosen given) {
        Cut cut = given.cut();
        Floors inForce = query.await(readers.cuts().get().floors(cut.tableId(), query.deadline()));
        return new Cuts.Chosen(cut.withFloors(inForce.plus(cut.floors())), given.behind(), given.lostStarts());
    }

    private Token awaitNewRows(Level level, Set<Long> tableIds) {
        if (level == Level.ACCEPTED
                || tableIds.size() != 1
                || !query.request().at().isEmpty()) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    "'follow' is replicated or durable, and takes a statement on one table, without 'at'");
        }
        long tableId = tableIds.iterator().next();
        Cut start = since.cutOf(tableId);
        Deadline wait = Deadline.afterMillis(query.deadline().remainingMillis() / 2);
        CompletableFuture<Cut> beyond = query.once(tableId, () -> {
            query.requirePlace();
            return query.hold(
                    readers.cuts().get().watermarkBeyond(tableId, level.label(), start, wait, query.deadline()),
                    looking -> looking.completeExceptionally(query.reasonOr(RunningQuery.cancelled())));
        });
        query.pauseFor(beyond);
        Cut end = query.await(beyond);
        // The start may be a replicated cut, which the durable watermark has yet to reach.
        return Token.of(List.of(since.atLeastStart(end)));
    }

    /**
     * Moves to the latest cuts if the statement has waited long since it chose these. Rows of an old cut cost more to read, which
     * would keep a backlog of queries from ever clearing. Call it before any row is read.
     */
    void renewIfOld() {
        if (fresh.hasPassed() && at.isEmpty()) {
            beginChoosing(chosen.keySet()).forEach((tableId, choice) -> {
                Cuts.Chosen latest = query.await(choice);
                // The plan and its refusals were judged at the first cut, so the next may differ only in streamed rows.
                if (latest.cut().schemaVersion() == cut(tableId).schemaVersion()
                        && latest.cut().edits() == cut(tableId).edits()
                        && latest.cut().floors().equals(cut(tableId).floors())) {
                    chosen.put(tableId, latest);
                }
            });
        }
    }

    private Map<Long, CompletableFuture<Cuts.Chosen>> beginChoosing(Collection<Long> tableIds) {
        QueryRequest request = query.request();
        List<Token> after = Stream.concat(request.after().stream(), request.since().stream())
                .toList();
        Map<Long, CompletableFuture<Cuts.Chosen>> choices = new LinkedHashMap<>();
        for (long tableId : tableIds) {
            choices.computeIfAbsent(
                    tableId, _ -> readers.cuts().get().choose(tableId, after, at, request.staleOk(), query.deadline()));
        }
        return choices;
    }

    Cut cut(long tableId) {
        return Objects.requireNonNull(chosen.get(tableId)).cut();
    }

    /** The table's {@code since} cut, if it has one. */
    @Nullable
    Cut start(long tableId) {
        return since.cutOf(tableId);
    }

    /** The rows to read, or null for all up to the cut. */
    @Nullable
    PositionRanges only(long tableId) {
        return since.upTo(Objects.requireNonNull(chosen.get(tableId)));
    }

    /** The rows on which a read of the table can depend. For changes they are more than {@link #only}. */
    PositionRanges reach(TableDefinition table) {
        return since.reach(table, Objects.requireNonNull(chosen.get(table.id())));
    }

    Token token() {
        Token bare = Token.of(chosen.values().stream().map(Cuts.Chosen::cut).toList());
        Token token = bare.cuts().isEmpty()
                ? bare
                : Deadline.awaitWithoutLimit(readers.cuts().get().forClient(bare));
        if (token.hasAllLastRows()) {
            return token;
        }
        // No replica has to answer for positions that the caller gave, but the caller's tokens can.
        Map<Token.Mark, Long> lastRows = new HashMap<>();
        Stream.of(query.request().since(), query.request().at(), List.of(token))
                .flatMap(List::stream)
                .forEach(given -> lastRows.putAll(given.lastRows()));
        Token completed = token.withLastRows(lastRows);
        if (!completed.hasAllLastRows() && !behind().isEmpty()) {
            // After a restore nobody could tell whether the rows of such a cut had survived.
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "A partition is behind, and neither its replicas nor the store can name its last row now");
        }
        return completed;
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
