package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.TidewaterException;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.stage.HeldKeys;
import io.tidewater.spi.stage.KeyHold;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.PrimaryKey;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.plan.ClosedCondition;
import io.tidewater.sql.plan.ConditionForm;
import io.tidewater.sql.plan.DeletePlan;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.tree.SqlErrors;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out the {@link Erasure} that an ERASE stands for, and stores which rows it takes. */
final class Erases {
    /** Each read of the table may have to apply them all. */
    private static final int MAX_PENDING = 100;

    /** Each has a range for every partition in the table's definition. */
    private static final int MAX_PENDING_RANGES = 16_384;

    /** Each read holds their conditions, and DuckDB takes about 3 s to plan a MiB of them. */
    private static final int MAX_PENDING_BYTES = 2 << 20;

    private static final String SEES_DELETED = "The subqueries of an ERASE see deleted rows too";
    private static final String FOR_LIVE_ROWS = "To go by live rows alone, write WHERE (condition) IS TRUE";

    /** @param late that of its {@link LateLosers}, if it has any */
    record Prepared(
            Erasure erasure,
            @Nullable Erasure late,
            @Nullable KeyHold hold,
            Deletes.Done done) {
        /** @param edit it makes the change, and returns once every node has the definition */
        void commit(Consumer<UnaryOperator<TableDefinition>> edit) {
            boolean isDecided = false;
            try {
                edit.accept(this::addedTo);
                isDecided = true;
            } catch (TidewaterException e) {
                isDecided = e.problem().outcome() == Outcome.NOT_WRITTEN;
                throw e;
            } finally {
                if (hold != null) {
                    Deadline.awaitWithoutLimit(hold.end(isDecided));
                }
            }
        }

        private TableDefinition addedTo(TableDefinition latest) {
            if (hold != null && !hold.standsIn(latest)) {
                throw KeyHold.overtaken(latest);
            }
            return late == null ? latest.withErasure(erasure) : latest.withErasure(erasure, late);
        }
    }

    private record Examined(
            Deletes.Begun begun, ClosedCondition closed, ErasureCondition stored, FoundRows rows, Cut next) {}

    /** The stored rows that meet a condition, with those that are replaced, deleted or expired. */
    private record Matches(ClosedCondition closed, ErasureCondition condition, FoundRows rows) {
        boolean include(Matches others) {
            return rows.requirePositions().containsAll(others.rows.requirePositions());
        }
    }

    private final Deletes deletes;
    private final Selects selects;
    private final QueryReaders readers;
    private final Catalog catalog;

    Erases(Deletes deletes, Selects selects, QueryReaders readers) {
        this.deletes = deletes;
        this.selects = selects;
        this.readers = readers;
        this.catalog = readers.catalog();
    }

    /** Blocks until every row that it has seen is durable. It holds only for this revision of the table. */
    Prepared prepare(ParsedCommand.Delete erase, TableDefinition table, RunningQuery query) {
        Examined found = examine(erase, table, query);
        Prepared prepared = new Prepared(
                catalog.prepareErasure(
                        table.id(), found.stored, found.rows.footprint(found.next.schemaVersion()), query.deadline()),
                null,
                null,
                new Deletes.Done(found.rows.count(), deletes.tokenOf(found.next, query)));
        return deletes.storesPositions()
                        && found.rows.count() > 0
                        && (HeldKeys.canLoseToEarlierRows(table) || table.isEdited())
                ? holdingKeys(prepared, found.closed, new LateLosers(table, found.stored), found.begun, query)
                : prepared;
    }

    /**
     * A row that loses to an erased one is then either erased with it, or written once the ERASE is in force. No edit adds a row
     * meanwhile, since that could be an erased one in a new form.
     */
    private Prepared holdingKeys(
            Prepared found, ClosedCondition closed, LateLosers losers, Deletes.Begun begun, RunningQuery query) {
        TableDefinition table = begun.table();
        boolean hasLosers = HeldKeys.canLoseToEarlierRows(table);
        HeldKeys keys = !hasLosers
                ? HeldKeys.NONE
                : deletes.asPartOf(
                        query,
                        List.of(begun.at()),
                        part -> losers.keys(selects.plan(closed.rows(), part).matches(begun.cut(), true)));
        KeyHold hold = query.hold(
                readers.cuts().get().hold(table.id(), table.schema().version(), keys, query.deadline()), held -> {
                    var _ = held.end(false);
                });
        try {
            query.await(hold.whenEffective());
            if (table.isEdited()
                    && readers.cuts()
                                    .get()
                                    .editCommits()
                                    .settle(table.id(), query.deadline())
                                    .added()
                                    .through()
                            != begun.cut().position(table.partitionCount())) {
                throw KeyHold.overtaken(table);
            }
            if (!hasLosers) {
                return new Prepared(found.erasure, null, hold, found.done);
            }
            Deletes.Begun later = deletes.begin(begun.command(), table, query);
            if (later.cut().schemaVersion() != table.schema().version()) {
                throw KeyHold.overtaken(table);
            }
            FoundRows late = deletes.asPartOf(query, List.of(later.at()), part -> {
                ConditionMatches live = selects.plan(closed.rows(), part).matches(later.cut(), false);
                return losers.find(keys, live.of(readers.unerased(live.engine(), List.of(table))), live);
            });
            if (late.count() == 0) {
                return new Prepared(found.erasure, null, hold, found.done);
            }
            Cut durable = deletes.awaitNextCut(later, query);
            Cut next = durable.withSchemaVersion(durable.schemaVersion() + 1);
            ErasureCondition stored = new ErasureCondition(
                            "", List.of(), losers.erased().filters(), Deletes.boundaryOf(next))
                    .withPositions(late.requirePositions().toBytes());
            return new Prepared(
                    found.erasure,
                    catalog.prepareErasure(table.id(), stored, late.footprint(next.schemaVersion()), query.deadline()),
                    hold,
                    new Deletes.Done(found.done.rows() + late.count(), deletes.tokenOf(next, query)));
        } catch (RuntimeException e) {
            var _ = hold.end(true);
            throw e;
        }
    }

    private Examined examine(ParsedCommand.Delete erase, TableDefinition table, RunningQuery query) {
        int maxPending = Math.clamp(MAX_PENDING_RANGES / table.partitionCount(), 1, MAX_PENDING);
        List<Erasure> pending = table.erasures().pending();
        if (pending.size() >= maxPending || table.erasures().pendingBytes() >= MAX_PENDING_BYTES) {
            throw QueryErrors.overloaded(
                    "%s ERASEs wait for the files of %s to be rewritten. Try again later, with many values in one statement"
                            .formatted(pending.size(), table.name()));
        }
        Deletes.Begun begun = deletes.begin(erase, table, query);
        List<ClosedCondition> meanings = Stream.concat(
                        Stream.of(begun.plan().closed()), withDeleted(begun.plan()).stream())
                .toList();
        meanings.forEach(meaning -> requireOnlyKey(meaning, table));
        boolean storesPositions = deletes.storesPositions();
        if (!storesPositions) {
            meanings.forEach(begun.plan()::requireSameOnEveryDay);
        }
        Deletes.Survey survey = deletes.survey(begun, query);
        deletes.requireSameRows(begun, survey, meanings.getFirst(), query);
        Cut next = deletes.awaitNextCut(begun, query);
        int maxBytes =
                meanings.size() == 1 && (!storesPositions || meanings.getFirst().form() != ConditionForm.OTHER)
                        ? FoundRows.SMALL_BYTES
                        : FoundRows.MAX_ERASED_BYTES;
        List<Matches> all = meanings.stream()
                .map(meaning -> deletes.asPartOf(
                        query, List.of(begun.at()), part -> match(meaning, begun, next, maxBytes, part)))
                .toList();
        Matches taken = all.size() == 1 ? all.getFirst() : widestOf(all, begun, survey, query);
        ErasureCondition stored = taken.condition;
        if (storesPositions) {
            // Its text is scrubbed with the rows, so it may name a person.
            stored = taken.closed.form() != ConditionForm.OTHER
                            && taken.rows.positions().isEmpty()
                    ? stored.asPlain()
                    : stored.withPositions(taken.rows.requirePositions().toBytes());
        }
        return new Examined(begun, taken.closed, stored, taken.rows, next);
    }

    private static List<ClosedCondition> withDeleted(DeletePlan plan) {
        try {
            return plan.closedWithDeleted();
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.INVALID_SQL && e.code() != ErrorCode.TOO_LARGE) {
                throw e;
            }
            throw new TidewaterException(
                    e.code(),
                    "%s. To pass over rows that fail, put an expression in TRY(...). %s. %s"
                            .formatted(SEES_DELETED, FOR_LIVE_ROWS, e.problem().message()),
                    e);
        }
    }

    private static void requireOnlyKey(ClosedCondition condition, TableDefinition table) {
        PrimaryKey key = table.primaryKey();
        if (key != null && !key.fieldIds().containsAll(condition.fieldIds())) {
            throw SqlErrors.invalid(
                    "In a table with a primary key, ERASE can name only that key's columns, or it could bring back a replaced row."
                            + " To go by another column, write WHERE key_column IN (SELECT key_column FROM %s WHERE ...)",
                    table.name());
        }
    }

    private Matches match(ClosedCondition closed, Deletes.Begun begun, Cut next, int maxBytes, RunningQuery query) {
        Selects.Planned planned = selects.plan(closed.rows(), query);
        ErasureCondition condition = ErasureCondition.upTo(
                Deletes.boundaryOf(next), closed.predicate(), closed.fieldIds(), planned.filters());
        ConditionMatches stored = planned.matches(begun.cut(), true);
        FoundRows rows = stored.find(
                condition,
                begun.table(),
                () -> new FoundRows(begun.table(), begun.cut().floors(), maxBytes));
        if (closed.form() == ConditionForm.OTHER) {
            FoundRows possible = stored.findInPlace(
                    ErasureCondition.upTo(
                            condition.boundary(), closed.possible(), closed.fieldIds(), planned.filters()),
                    begun.table(),
                    new FoundRows(begun.table(), begun.cut().floors(), 0));
            if (possible.count() > rows.count()) {
                throw SqlErrors.invalid(
                        "The condition fails on %s stored rows, which may be deleted or replaced ones. To pass over them, put the expression that fails in TRY(...)",
                        possible.count() - rows.count());
            }
        }
        return new Matches(closed, condition, rows);
    }

    /** The one that misses no row which may be meant, if it takes no live row which may not be. */
    private Matches widestOf(List<Matches> all, Deletes.Begun begun, Deletes.Survey survey, RunningQuery query) {
        return all.stream()
                .filter(one -> all.stream().allMatch(one::include))
                .findFirst()
                .filter(widest -> deletes.takesSameRows(begun, survey, widest.closed, query))
                .orElseThrow(() -> SqlErrors.invalid(
                        "%s, and here their values would take other live rows than a SELECT gives."
                                + " Compare the whole key, as in (a, b) IN (SELECT (a, b) ...), or name the rows without a subquery. %s",
                        SEES_DELETED, FOR_LIVE_ROWS));
    }
}
