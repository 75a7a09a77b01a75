package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.plan.DeletePlan;
import io.tidewater.sql.plan.ParsedSelect;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.tree.SqlErrors;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Works out what a DELETE or an ERASE stands for. Its queries are statements of their own, all at one cut. */
final class Deletes {
    private static final int MAX_DELETIONS = 200;
    private static final String SEES_DELETED = "The subquery of an ERASE sees the table's deleted rows too";

    /** @param token the table's cut once the statement holds */
    record Done(long rows, Token token) {}

    /** @param deletion null if it matches no row */
    record Prepared(@Nullable Deletion deletion, Done done) {}

    /**
     * The live rows that meet a condition.
     *
     * @param at the cuts of the table and of those that its subqueries read
     * @param lastTime as in a {@link Deletion}
     */
    record Survey(DeletePlan plan, Token at, Cut cut, long rows, long lastTime) {}

    /** Tells one set of a table's rows from another. */
    private record Digest(long rows, BigDecimal hashes) {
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
    private final Supplier<Cuts> cuts;

    Deletes(Selects selects, QueryLog log, Supplier<Cuts> cuts) {
        this.selects = selects;
        this.log = log;
        this.cuts = cuts;
    }

    /** Blocks until every row that it has seen is durable. It holds only for this revision of the table. */
    Prepared prepare(ParsedCommand.Delete delete, TableDefinition table, RunningQuery query) {
        Survey survey = survey(delete, table, query);
        // Even if none matches, since a row that could still be lost may be what replaced one that does.
        Cut next = awaitNextCut(survey, table, query);
        if (survey.rows == 0) {
            Token seen = query.await(cuts.get().forClient(Token.of(List.of(survey.cut))));
            return new Prepared(null, new Done(0, seen.withLastRows(survey.at.lastRows())));
        }
        if (table.deletions().size() >= MAX_DELETIONS) {
            throw new TidewaterException(
                    ErrorCode.TOO_LARGE,
                    "A table can have %s DELETEs, since each read applies them all. Copy its rows to a new table"
                            .formatted(MAX_DELETIONS));
        }
        return new Prepared(
                new Deletion(
                        next.schemaVersion(),
                        LongStream.of(next.positions()).boxed().toList(),
                        survey.plan.predicate(),
                        survey.plan.fieldIds(),
                        survey.lastTime),
                new Done(survey.rows, tokenOf(next, query)));
    }

    Survey survey(ParsedCommand.Delete delete, TableDefinition table, RunningQuery query) {
        QueryRequest request = query.request();
        if (!request.at().isEmpty() || !request.since().isEmpty() || request.follow() != null) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    delete.tag() + " works on the latest rows, and takes no 'at', 'since' or 'follow'");
        }
        ParsedSelect doomed = selects.parse(query.sql(), delete.start(), query.deadline());
        Selects.Planned fresh = asPartOf(query, List.of(), part -> selects.plan(doomed, part));
        Token at = fresh.snapshot().token();
        if (!at.hasAllLastRows()) {
            throw QueryErrors.of(ErrorCode.UNAVAILABLE, "Some partitions cannot name their last row now");
        }
        DeletePlan plan = fresh.asDelete(delete.erases(), subqueriesOf(table, at, query));
        ColumnBatch written = asPartOf(
                query,
                List.of(at),
                part -> selects.plan(plan.survey(), part).start().drain().getFirst());
        Digest meant = Digest.NONE.plus(written);
        Cut cut = fresh.snapshot().cut(table.id());
        boolean isStored = delete.erases() || meant.rows > 0;
        if (isStored && !meant.equals(asPartOf(query, List.of(at), part -> digestOfStored(plan, table, cut, part)))) {
            throw plan.hasSeenDeleted()
                    ? SqlErrors.invalid(
                            "%s, and here their values would take other live rows than a SELECT gives."
                                    + " Compare the whole key, as in (a, b) IN (SELECT (a, b) ...), or name the rows without a subquery",
                            SEES_DELETED)
                    : SqlErrors.invalid(
                            "%s keeps its condition, and this one would then take other rows than a SELECT gives. Name the rows by a subquery: WHERE column IN (SELECT ...)",
                            delete.tag());
        }
        return new Survey(plan, at, cut, meant.rows, timeOf(written.column(2)));
    }

    /** Of the live rows that the condition takes as it is stored. */
    private Digest digestOfStored(DeletePlan plan, TableDefinition table, Cut cut, RunningQuery query) {
        ConditionMatches live = selects.plan(plan.closed(), query).matches(cut, false);
        ErasureCondition condition = live.conditionOf(plan, cut);
        return live.read(
                condition,
                ErasureCondition.columnsFor(List.of(), List.of(condition), table),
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

    /** The surveyed rows under the table's next schema version, once they are durable. */
    Cut awaitNextCut(Survey survey, TableDefinition table, RunningQuery query) {
        // A restore can lose a start record, but no durable row.
        long[] boundary = Token.of(List.of(survey.cut))
                .withoutStarts(survey.at.lastRows())
                .cuts()
                .getFirst()
                .positions();
        query.await(cuts.get()
                .await(
                        List.of(Token.of(List.of(survey.cut.withPositions(boundary)))),
                        Level.DURABLE.label(),
                        query.access(),
                        query.deadline()));
        return new Cut(table.id(), boundary, table.schema().version() + 1, survey.cut.floors());
    }

    Token tokenOf(Cut cut, RunningQuery query) {
        return query.await(cuts.get().forClient(Token.of(List.of(cut))));
    }

    private static long timeOf(ColumnVector time) {
        if (time.isNull(0)) {
            return Long.MAX_VALUE;
        }
        return time.type().widthBytes() == Integer.BYTES ? time.intAt(0) : time.longAt(0);
    }

    private DeletePlan.Subqueries subqueriesOf(TableDefinition table, Token at, RunningQuery query) {
        return new DeletePlan.Subqueries() {
            @Override
            public void requireOneColumn(ParsedSelect select) {
                int columns;
                try {
                    columns = selects.describe(select, query.access(), query.deadline())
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
            public void run(ParsedSelect select, boolean seesDeleted, Consumer<ColumnBatch> reader) {
                asPartOf(query, List.of(at), part -> {
                    Selects.Planned planned =
                            seesDeleted ? selects.planWithDeleted(select, table, part) : selects.plan(select, part);
                    try (BatchStream rows = planned.start()) {
                        for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
                            reader.accept(batch);
                        }
                    } catch (TidewaterException e) {
                        throw seesDeleted && e.code() == ErrorCode.INVALID_SQL
                                ? SqlErrors.invalid(
                                        "%s. To pass over rows that fail, put its condition in TRY(...). %s",
                                        SEES_DELETED, e.problem().message())
                                : e;
                    }
                    return planned;
                });
            }
        };
    }

    /** Each part waits for its own turn, gives it back at its end, and is cancelled with the whole. */
    <T> T asPartOf(RunningQuery whole, List<Token> at, Function<RunningQuery, T> work) {
        QueryRequest request = whole.request();
        RunningQuery part = whole.hold(
                log.begin(
                        new QueryRequest(
                                request.sql(),
                                request.params(),
                                request.after(),
                                at,
                                false,
                                request.level(),
                                whole.deadline().remainingMillis()),
                        whole.access()),
                running -> running.end(RunningQuery.cancelled()));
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
