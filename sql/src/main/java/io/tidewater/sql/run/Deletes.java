package io.tidewater.sql.run;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Level;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.sql.Conversions;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import io.tidewater.sql.plan.ClosedCondition;
import io.tidewater.sql.plan.ConditionForm;
import io.tidewater.sql.plan.DeletePlan;
import io.tidewater.sql.plan.ParsedSelect;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.tree.SqlErrors;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Works out what a DELETE or an ERASE stands for. Its queries are statements of their own, all at one cut. */
final class Deletes {
    private static final int MAX_DELETIONS = 200;

    /** A wait for durable rows asks the store itself this often, and gives it as long to answer. */
    private static final long STORE_PATIENCE_MILLIS = 2_000;

    private static final long STORE_PAUSE_MILLIS = 100;

    /** Counting more rows where they lie is much quicker than bringing their positions here. */
    private static final long MAX_ROWS_BY_TIME = 16 << 20;

    /** @param token the table's cut once the statement holds */
    record Done(long rows, Token token) {}

    /** @param deletion null if it matches no row */
    record Prepared(@Nullable Deletion deletion, Done done) {}

    /**
     * @param deletion stores what it needs, for the cut from which it holds
     * @param found null if its condition is kept
     */
    record Examined(
            long rows,
            Function<Cut, Deletion> deletion,
            @Nullable FoundRows found) {}

    /**
     * @param at the cuts of the table and of those that its subqueries read
     * @param scans gives those of its {@link EditReading}
     */
    record Begun(
            ParsedCommand.Delete command,
            TableDefinition table,
            DeletePlan plan,
            Token at,
            Cut cut,
            Supplier<List<List<ColumnFilter>>> scans) {}

    /**
     * The live rows that meet a condition as it was written.
     *
     * @param lastTime as in a {@link Deletion}
     */
    record Survey(Digest digest, long lastTime) {}

    /** Tells one set of a table's rows from another. */
    record Digest(long rows, BigDecimal hashes) {
        static final Digest NONE = new Digest(0, BigDecimal.ZERO);

        /** @param parts each row starts with a count and a sum of hashes */
        Digest plus(ColumnBatch parts) {
            Digest sum = this;
            for (int row = 0; row < parts.rowCount(); row++) {
                if (!parts.column(1).isNull(row)) {
                    sum = new Digest(
                            sum.rows + parts.column(0).longAt(row),
                            sum.hashes.add(parts.column(1).decimalAt(row)));
                }
            }
            return sum;
        }
    }

    private final Selects selects;
    private final QueryLog log;
    private final QueryReaders readers;
    private final Supplier<Cuts> cuts;
    private final Catalog catalog;
    private final Cluster cluster;
    private final HeapBudget foundPositions;

    Deletes(Selects selects, QueryLog log, QueryReaders readers, Cluster cluster) {
        this.selects = selects;
        this.log = log;
        this.readers = readers;
        this.cuts = readers.cuts();
        this.catalog = readers.catalog();
        this.cluster = cluster;
        this.foundPositions = log.node().memory().newBudget(log.node().bytesFor(MemoryShare.FOUND_POSITIONS));
    }

    QueryReaders readers() {
        return readers;
    }

    /** It lasts until the statement ends. */
    HeapBudget.Claim claimForPositions(RunningQuery query) {
        return query.hold(foundPositions.newClaim(), HeapBudget.Claim::close);
    }

    /** The caller closes it. */
    HeapBudget.Claim newClaim() {
        return foundPositions.newClaim();
    }

    boolean storesPositions() {
        return cluster.featureLevel() >= Conversions.LEVEL;
    }

    /** Blocks until every row that it has seen is durable. It holds only for this revision of the table. */
    Prepared prepare(ParsedCommand.Delete delete, TableDefinition table, RunningQuery query) {
        Begun begun = begin(delete, table, query);
        return finish(begun, examine(begun, query), query);
    }

    Examined examine(Begun begun, RunningQuery query) {
        if (!storesPositions()) {
            return keepingCondition(begun, UnaryOperator.identity(), query);
        }
        ConditionForm form = begun.plan.form();
        HeapBudget.Claim memory = claimForPositions(query);
        FoundRows found =
                asPartOf(query, List.of(begun.at), part -> find(begun, form == ConditionForm.TIMES, memory, part));
        boolean keepsCondition = switch (form) {
            case TIMES -> found.count() > MAX_ROWS_BY_TIME || found.positions().isEmpty();
            case NUMBERS -> found.positions().isEmpty();
            case TEXT, OTHER -> false;
        };
        if (keepsCondition) {
            return keepingCondition(begun, Deletion::asPlain, query);
        }
        PositionSet positions = found.requirePositions();
        return new Examined(
                found.count(),
                next -> new Deletion(next.schemaVersion(), boundaryOf(next), "", List.of(), 0)
                        .withPositions(
                                catalog.storePositions(
                                        begun.table.id(), next.schemaVersion(), positions.toBytes(), query.deadline()),
                                found.lastTime()),
                found);
    }

    /** It stops once they are too many. */
    private FoundRows find(Begun begun, boolean isByTime, HeapBudget.Claim memory, RunningQuery query) {
        FoundRows found = new FoundRows(
                begun.table, Floors.NONE, isByTime ? FoundRows.SMALL_BYTES : FoundRows.MAX_BYTES, memory::resize);
        try (BatchStream rows = selects.plan(begun.plan.positions(), query).start()) {
            for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
                found.add(batch);
                if (!found.hasPositions() || (isByTime && found.count() > MAX_ROWS_BY_TIME)) {
                    break;
                }
            }
        }
        return found;
    }

    /** Gives all the statement's rows, in batches of the {@linkplain FoundRows#columnsOf usual columns} and then these. */
    void forEachFound(Begun begun, List<Column> others, RunningQuery query, Consumer<BatchStream> reader) {
        asPartOf(query, List.of(begun.at), part -> {
            try (BatchStream rows =
                    selects.plan(begun.plan.positionsWith(others), part).start()) {
                reader.accept(rows);
            }
            return begun;
        });
    }

    private Examined keepingCondition(Begun begun, UnaryOperator<Deletion> mark, RunningQuery query) {
        ClosedCondition condition = begun.plan.closed();
        begun.plan.requireSameOnEveryDay(condition);
        Survey survey = survey(begun, query);
        if (survey.digest.rows > 0) {
            requireSameRows(begun, survey, condition, query);
        }
        return new Examined(
                survey.digest.rows,
                next -> mark.apply(new Deletion(
                        next.schemaVersion(),
                        boundaryOf(next),
                        condition.predicate(),
                        condition.fieldIds(),
                        survey.lastTime)),
                null);
    }

    private Prepared finish(Begun begun, Examined found, RunningQuery query) {
        // Even if none matches, since a row that could still be lost may be what replaced one that does.
        Cut next = awaitNextCut(begun, query);
        if (found.rows == 0) {
            return new Prepared(null, doneWithoutRows(begun, query));
        }
        requireRoom(begun.table);
        return new Prepared(found.deletion.apply(next), new Done(found.rows, tokenOf(next, query)));
    }

    Done doneWithoutRows(Begun begun, RunningQuery query) {
        return new Done(0, tokenOf(begun.cut, query).withLastRows(begun.at.lastRows()));
    }

    private static void requireRoom(TableDefinition table) {
        if (table.deletions().size() >= MAX_DELETIONS) {
            throw new TidewaterException(
                    ErrorCode.TOO_LARGE,
                    "A table can have %s DELETEs, until the cluster is raised to feature level 7"
                            .formatted(MAX_DELETIONS));
        }
    }

    Begun begin(ParsedCommand.Delete delete, TableDefinition table, RunningQuery query) {
        requireLatest(delete.tag(), query.request());
        ParsedSelect doomed = selects.parse(query.sql(), delete.start(), query.deadline());
        return begin(delete, table, doomed, List.of(), query);
    }

    static void requireLatest(String tag, QueryRequest request) {
        if (!request.at().isEmpty() || !request.since().isEmpty() || request.follow() != null) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    tag + " works on the latest rows, and takes no 'at', 'since' or 'follow'");
        }
    }

    /** For a DELETE that waits for its transaction's end. It reads at that transaction's cut, if the request has one. */
    Begun beginHeld(ParsedCommand.Delete delete, TableDefinition table, RunningQuery query) {
        return begin(
                delete,
                table,
                selects.parse(query.sql(), delete.start(), query.deadline()),
                query.request().at(),
                query);
    }

    /** @param given the cut to read at, or none for a fresh one */
    Begun begin(
            ParsedCommand.Delete delete,
            TableDefinition table,
            ParsedSelect doomed,
            List<Token> given,
            RunningQuery query) {
        Selects.Planned fresh = asPartOf(query, given, part -> selects.plan(doomed, part));
        Token at = withAllLastRows(fresh.snapshot().token());
        if (at.cuts().stream().noneMatch(cut -> cut.tableId() == table.id())) {
            // Its name has just passed to another table.
            throw Edits.overtaken();
        }
        return new Begun(
                delete,
                table,
                fresh.asDelete(subqueriesAt(at, query)),
                at,
                fresh.snapshot().cut(table.id()),
                () -> EditReading.scansOf(fresh, table.id()));
    }

    Survey survey(Begun begun, RunningQuery query) {
        ParsedSelect select = begun.plan.survey();
        ColumnBatch row = asPartOf(
                query,
                List.of(begun.at),
                part -> selects.plan(select, part).start().drain().getFirst());
        return new Survey(
                Digest.NONE.plus(row), row.column(2).isNull(0) ? Long.MAX_VALUE : FoundRows.timeAt(row.column(2), 0));
    }

    void requireSameRows(Begun begun, Survey survey, ClosedCondition condition, RunningQuery query) {
        if (!takesSameRows(begun, survey, condition, query)) {
            throw SqlErrors.invalid(
                    "%s must rewrite its condition, and this one would then take other rows than a SELECT gives. Name the rows by a subquery: WHERE column IN (SELECT ...)",
                    begun.command.tag());
        }
    }

    /** Whether the surveyed rows are just the live ones that the condition takes as it is stored. */
    boolean takesSameRows(Begun begun, Survey survey, ClosedCondition condition, RunningQuery query) {
        return survey.digest.equals(asPartOf(query, List.of(begun.at), part -> digestOf(condition, begun, part)));
    }

    private Digest digestOf(ClosedCondition condition, Begun begun, RunningQuery query) {
        Selects.Planned planned = selects.plan(condition.rows(), query);
        return planned.matches(begun.cut, false)
                .read(
                        ErasureCondition.upTo(
                                boundaryOf(begun.cut), condition.predicate(), condition.fieldIds(), planned.filters()),
                        begun.table,
                        List.of(),
                        "count(*), sum(hash(%s, %s))"
                                .formatted(
                                        Deletion.nameOf(Column.PARTITION.fieldId()),
                                        Deletion.nameOf(Column.POSITION.fieldId())),
                        parts -> {
                            Digest sum = Digest.NONE;
                            for (ColumnBatch batch = parts.next(); batch != null; batch = parts.next()) {
                                sum = sum.plus(batch);
                            }
                            return sum;
                        });
    }

    /** The statement's cut under the table's next schema version, once its rows are durable. */
    Cut awaitNextCut(Begun begun, RunningQuery query) {
        Cut durable = awaitDurable(rowsOf(begun), query);
        return durable.withSchemaVersion(begun.table.schema().version() + 1);
    }

    /** The statement's cut without start records. A restore can lose one of those, but no durable row. */
    static Cut rowsOf(Begun begun) {
        return rowsOf(begun.cut, begun.at);
    }

    /** @param read a token that has the cut */
    static Cut rowsOf(Cut cut, Token read) {
        return Token.of(List.of(cut))
                .withoutStarts(withAllLastRows(read).lastRows())
                .cuts()
                .getFirst();
    }

    private static Token withAllLastRows(Token read) {
        if (!read.hasAllLastRows()) {
            throw QueryErrors.of(ErrorCode.UNAVAILABLE, "Some partitions cannot name their last row now");
        }
        return read;
    }

    Cut awaitDurable(Cut cut, RunningQuery query) {
        CompletableFuture<Boolean> durable = cuts.get()
                .await(List.of(Token.of(List.of(cut))), Level.DURABLE.label(), query.access(), query.deadline())
                .thenApply(_ -> true);
        refuseIfStoreIsDown(cut.tableId(), query);
        while (!query.await(durable.copy().completeOnTimeout(false, STORE_PATIENCE_MILLIS, TimeUnit.MILLISECONDS))) {
            requireStore(cut.tableId(), query);
        }
        return cut;
    }

    void refuseIfStoreIsDown(long tableId, RunningQuery query) {
        if (catalog.isStoreDown()) {
            requireStore(tableId, query);
        }
    }

    /** A store that is only slow passes, and so does one that has just come back, which this node may take a moment to find. */
    private void requireStore(long tableId, RunningQuery query) {
        Deadline patience = query.deadline().atMostMillis(STORE_PATIENCE_MILLIS);
        while (!query.await(catalog.pinCurrent(tableId, patience)
                .thenAccept(TableVersion::close)
                .handle((_, failure) -> failure == null || !catalog.isStoreDown()))) {
            if (patience.remainingMillis() <= STORE_PAUSE_MILLIS) {
                throw Problem.of(
                                ErrorCode.UNAVAILABLE,
                                "The object store cannot be reached, and this statement needs it")
                        .withRetryHint()
                        .toException();
            }
            Threads.backOff(STORE_PAUSE_MILLIS);
        }
    }

    Token tokenOf(Cut cut, RunningQuery query) {
        return query.await(cuts.get().forClient(Token.of(List.of(cut))));
    }

    static List<Long> boundaryOf(Cut cut) {
        return LongStream.of(cut.positions()).boxed().toList();
    }

    private DeletePlan.Subqueries subqueriesAt(Token at, RunningQuery query) {
        return new DeletePlan.Subqueries() {
            @Override
            public void requireOneColumn(ParsedSelect select) {
                int columns;
                try {
                    columns = selects.binder()
                            .describe(select, query.access(), query.deadline())
                            .columns()
                            .size();
                } catch (TidewaterException e) {
                    // It did bind within the whole statement.
                    throw e.code() == ErrorCode.INVALID_SQL
                            ? SqlErrors.invalid(
                                    "A subquery cannot name the columns of the row to delete; write column IN (SELECT ...)")
                            : e;
                }
                if (columns > 1) {
                    throw SqlErrors.invalid(
                            "A subquery must give one column. For several, write (a, b) IN (SELECT (a, b) ...)");
                }
            }

            @Override
            public void run(ParsedSelect select, Set<Long> seesDeleted, Consumer<ColumnBatch> reader) {
                asPartOf(query, List.of(at), part -> {
                    Selects.Planned planned = selects.planWithDeleted(select, seesDeleted, part);
                    try (BatchStream rows = planned.start()) {
                        for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
                            reader.accept(batch);
                        }
                    }
                    return planned;
                });
            }
        };
    }

    /** Each part waits for its own turn, gives it back at its end, and is cancelled with the whole. It has the whole's clock. */
    <T> T asPartOf(RunningQuery whole, List<Token> at, Function<RunningQuery, T> work) {
        QueryRequest request = whole.request();
        return asPartOf(
                whole,
                new QueryRequest(
                        request.sql(),
                        request.params(),
                        request.after(),
                        at,
                        false,
                        request.level(),
                        whole.deadline().remainingMillis()),
                whole.now(),
                work);
    }

    /** A part with all the whole's options, which chooses its cuts anew. */
    <T> T asRerunOf(RunningQuery whole, Function<RunningQuery, T> work) {
        return asPartOf(
                whole, whole.request().begunAt(System.nanoTime() - whole.elapsedMicros() * 1_000), whole.now(), work);
    }

    /** @param now what {@code now()} gives in it */
    <T> T asPartOf(RunningQuery whole, QueryRequest request, Instant now, Function<RunningQuery, T> work) {
        RunningQuery part =
                whole.hold(log.beginPart(whole, request, now), running -> running.end(RunningQuery.cancelled()));
        try {
            T result = work.apply(part);
            part.end(null);
            return result;
        } catch (TidewaterException e) {
            part.end(e);
            throw e;
        }
    }
}
