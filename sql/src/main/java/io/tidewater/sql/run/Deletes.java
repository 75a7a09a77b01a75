package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.plan.DeletePlan;
import io.tidewater.sql.plan.ParsedSelect;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Works out what a DELETE or an ERASE stands for. Its queries are statements of their own, all at one cut. */
final class Deletes {
    private static final int MAX_DELETIONS = 200;
    private static final int MAX_SUBQUERY_BYTES = 1 << 20;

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
        if (survey.rows == 0) {
            Token seen = query.await(cuts.get().forClient(Token.of(List.of(survey.cut))));
            return new Prepared(null, new Done(0, seen.withLastRows(survey.at.lastRows())));
        }
        if (table.deletions().size() >= MAX_DELETIONS) {
            throw new TidewaterException(
                    ErrorCode.TOO_LARGE,
                    "A table can have %d DELETEs, since each read applies them all. Copy its rows to a new table"
                            .formatted(MAX_DELETIONS));
        }
        Cut next = awaitNextCut(survey, table, query);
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
        DeletePlan plan = fresh.asDelete(subquery -> readSubquery(subquery, at, query));
        ColumnBatch survey = read(plan.survey(), at, query).batches().getFirst();
        long rows = survey.column(0).longAt(0);
        if (survey.column(1).longAt(0) != rows) {
            throw SqlErrors.invalid(
                    "This condition does not always give a row the same value, so %s cannot keep it", delete.tag());
        }
        return new Survey(plan, at, fresh.snapshot().cut(table.id()), rows, timeOf(survey.column(2)));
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

    private Input.Batches readSubquery(ParsedSelect subquery, Token at, RunningQuery query) {
        try {
            selects.describe(subquery, query.access(), query.deadline());
        } catch (TidewaterException e) {
            // It did bind within the whole statement.
            throw e.code() == ErrorCode.INVALID_SQL
                    ? SqlErrors.invalid(
                            "A subquery cannot name the columns of the row to delete; write column IN (SELECT ...)")
                    : e;
        }
        return read(subquery, at, query);
    }

    private Input.Batches read(ParsedSelect select, Token at, RunningQuery query) {
        return asPartOf(query, List.of(at), part -> {
            Selects.Planned planned = selects.plan(select, part);
            List<ColumnBatch> batches = new ArrayList<>();
            long bytes = 0;
            try (BatchStream rows = planned.start()) {
                for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
                    bytes += batch.sizeBytes();
                    if (bytes > MAX_SUBQUERY_BYTES) {
                        throw DeletePlan.tooLarge();
                    }
                    batches.add(batch);
                }
            }
            return new Input.Batches(planned.plan().columns(), batches);
        });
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
