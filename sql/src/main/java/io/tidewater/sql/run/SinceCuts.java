package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.plan.IncrementalCheck;
import io.tidewater.sql.plan.ParsedSelect;
import io.tidewater.sql.plan.Source;
import io.tidewater.sql.resolve.LiveScans;
import io.tidewater.sql.resolve.ResolveTools;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The cuts from which a statement reads on. A table that has none is read whole. */
final class SinceCuts {
    private final Map<Long, Token> starts = new HashMap<>();

    /**
     * Whatever could silently read more or fewer rows than were meant is refused. A statement without tables cannot, and drivers
     * send such by themselves on a connection that has set a cut.
     */
    SinceCuts(List<Token> tokens, Collection<Long> tableIds) {
        for (Token token : tokens) {
            if (!token.marks().isEmpty() || token.cuts().size() != 1) {
                throw invalid("A 'since' token must be the cut of one table: a watermark's token, or the cut of a query"
                        + " that read only that table");
            }
            Cut cut = token.cuts().getFirst();
            if (!tableIds.isEmpty() && !tableIds.contains(cut.tableId())) {
                throw invalid("A 'since' token is of a table that the statement does not read");
            }
            if (starts.put(cut.tableId(), token) != null) {
                throw invalid("Two 'since' tokens are of the same table");
            }
        }
    }

    /** A reader that knows only of new rows would add a correction to the row that it replaces. */
    static void requireChangesAskedFor(QueryRequest request, List<TableDefinition> tables) {
        for (TableDefinition table : tables) {
            if (table.primaryKey() != null
                    && !request.changes()
                    && (request.follow() != null || hasStart(request, table))) {
                throw new TidewaterException(
                        ErrorCode.INVALID_REQUEST,
                        ("%s has a primary key, so its new rows can replace earlier ones. To read it with 'since' or 'follow',"
                                        + " ask for 'changes', and take each row's _sign into account")
                                .formatted(table.name()));
            }
        }
    }

    /** Whether the table's rows have a {@code _sign}. Without any start, all rows of all tables are changes. */
    static boolean readsChanges(QueryRequest request, TableDefinition table) {
        return request.changes() && (request.since().isEmpty() || hasStart(request, table));
    }

    /** Fails if rows were deleted between the start and this cut, and the request would not hear of it. */
    static LiveScans.Start startOf(RunningQuery query, TableDefinition table, Cut end, ResolveTools tools) {
        QueryRequest request = query.request();
        Cut start = findStart(request, table).orElse(null);
        if (precedeMend(request.since(), table) || precedeMend(request.at(), table)) {
            throw query.expire(
                    "At this cut a DELETE hid the wrong rows of %s, which raising the feature level has mended. Read the table again"
                            .formatted(table.name()));
        }
        int before = start == null ? 0 : table.deleteCountAt(start);
        if (start != null
                && !request.changes()
                && !tools.deletedBetween(table, before, table.deleteCountAt(end), query.deadline())
                        .isEmpty()) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    "Rows of %s were deleted after the 'since' cut. To read on, ask for 'changes', and take each row's _sign into account"
                            .formatted(table.name()));
        }
        return new LiveScans.Start(table, before);
    }

    /** Whether their cut had a DELETE that took other rows than it does now. */
    private static boolean precedeMend(List<Token> tokens, TableDefinition table) {
        return !tokens.isEmpty()
                && tokens.stream()
                        .flatMap(token -> token.cuts().stream())
                        .filter(cut -> cut.tableId() == table.id())
                        .max(Comparator.comparingInt(Cut::schemaVersion))
                        .filter(cut -> table.deletions().stream().anyMatch(deletion -> deletion.wasWrongAt(cut)))
                        .isPresent();
    }

    private static boolean hasStart(QueryRequest request, TableDefinition table) {
        return findStart(request, table).isPresent();
    }

    private static Optional<Cut> findStart(QueryRequest request, TableDefinition table) {
        return request.since().stream()
                .flatMap(token -> token.cuts().stream())
                .filter(cut -> cut.tableId() == table.id())
                .findFirst();
    }

    /** Refuses to follow a statement that is not right on increments. With {@code since} alone, the caller chooses the rows. */
    static void requireIncremental(
            QueryRequest request, ParsedSelect statement, Supplier<Map<String, Source>> sources) {
        if (request.follow() == null) {
            return;
        }
        if (statement.isLimited()) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    "'follow' takes no LIMIT or OFFSET, since the result's cut would pass the rows that were left out");
        }
        IncrementalCheck.check(statement, sources.get());
    }

    /** A cut that is not below the start. One that does not fit the table is refused when it is read. */
    Cut atLeastStart(Cut cut) {
        Cut start = cutOf(cut.tableId());
        return start == null
                        || Math.abs(start.partitionCount() - cut.partitionCount())
                                > (cut.edits() + start.edits() > 0 ? 1 : 0)
                ? cut
                : cut.join(start);
    }

    /** Null if all of the table is read. */
    @Nullable
    PositionRanges upTo(Cuts.Chosen end) {
        Token given = starts.get(end.cut().tableId());
        if (given == null) {
            return null;
        }
        Token start = end.lostStarts() ? given.withoutStarts(given.lastRows()) : given;
        return PositionRanges.between(
                start.cuts().getFirst().positions(), end.cut().positions());
    }

    /** The rows on which the answer can depend. A row that a new one replaces, or that a new DELETE takes, lies before the start. */
    PositionRanges reach(TableDefinition table, Cuts.Chosen end) {
        PositionRanges added = upTo(end);
        Cut start = cutOf(table.id());
        return added == null
                        || start == null
                        || (table.primaryKey() != null && !added.isEmpty())
                        || table.deleteCountAt(end.cut()) > table.deleteCountAt(start)
                ? PositionRanges.upTo(end.cut().positions())
                : added;
    }

    @Nullable
    Cut cutOf(long tableId) {
        Token token = starts.get(tableId);
        return token == null ? null : token.cuts().getFirst();
    }

    private static TidewaterException invalid(String message) {
        return new TidewaterException(ErrorCode.INVALID_TOKEN, message);
    }
}
