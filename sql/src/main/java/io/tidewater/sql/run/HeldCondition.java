package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.bulk.ConvertedRows;
import io.tidewater.sql.plan.ParsedSelect;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Select;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The condition of a transaction's statement, which takes each row of its table or not whatever the others are. If it still takes as many, it
 * takes the same. So it is run again where filters cannot tell, and another edit is a conflict only if it has brought a row into it.
 *
 * @param others the cuts of the other tables that it has read
 * @param count of the rows that it took
 * @param basis a cut that it is never run before
 * @param requireSameNames fails if a name may mean another table or view by now
 */
record HeldCondition(
        TransactionEdits.Services services,
        TableDefinition table,
        String sql,
        List<@Nullable Object> params,
        Instant now,
        List<Cut> others,
        long count,
        @Nullable Cut basis,
        Runnable requireSameNames) {
    private static final List<Column> PLACE = List.of(Column.POSITION);

    /** For a statement that reads its table only for its condition. */
    static HeldCondition of(
            TransactionEdits.Services services,
            TableDefinition table,
            Token read,
            long count,
            Runnable requireSameNames,
            RunningQuery query) {
        return new HeldCondition(
                services,
                table,
                query.sql(),
                query.request().params(),
                query.now(),
                read.cuts().stream().filter(cut -> cut.tableId() != table.id()).toList(),
                count,
                null,
                requireSameNames);
    }

    HeldCondition notBefore(Cut read) {
        return new HeldCondition(services, table, sql, params, now, others, count, read, requireSameNames);
    }

    /** About the heap that it takes. */
    long sizeBytes() {
        return sql.length()
                + params.stream()
                        .mapToLong(value -> value instanceof byte[] bytes
                                ? bytes.length
                                : String.valueOf(value).length())
                        .sum()
                + others.stream()
                        .mapToLong(cut -> (long) Long.BYTES * cut.partitionCount())
                        .sum();
    }

    /** Whether it would find no other rows at this later cut, given that those it found are still live. */
    boolean findsNoOthersAt(Cut cut, RunningQuery query) {
        return gives(count, cut, params, this::countRows, query);
    }

    Cut notBeforeBasis(Cut cut) {
        return basis == null ? cut : cut.join(basis);
    }

    /** Whether a count comes out as expected at a later cut of its table, with its own clock and its cuts of the other tables. */
    boolean gives(
            long expected,
            Cut cut,
            List<@Nullable Object> values,
            Function<RunningQuery, Long> counting,
            RunningQuery query) {
        List<Token> at = List.of(Token.of(
                Stream.concat(Stream.of(notBeforeBasis(cut)), others.stream()).toList()));
        QueryRequest request = new QueryRequest(
                sql,
                values,
                List.of(),
                at,
                false,
                query.request().level(),
                query.deadline().remainingMillis());
        try {
            return query.listing().gather(() -> services.deletes().asPartOf(query, request, now, counting)) == expected;
        } catch (TidewaterException e) {
            if (e.code().isTransient() || query.failure() != null) {
                throw e;
            }
            // It fails on a new row, or its tables have changed.
            return false;
        }
    }

    private long countRows(RunningQuery part) {
        Deletes deletes = services.deletes();
        Rewrites rewrites = services.rewrites();
        return switch (services.parser().apply(sql)) {
            case ParsedCommand.Update update -> countRows(rewrites.sourceOf(update, table, sql, part.deadline()), part);
            case ParsedCommand.Replace command -> {
                Rewrites.Replacing replace = rewrites.partsOf(command, table, sql, part.deadline());
                Deletes.Begun begun = rewrites.begin(
                        table,
                        replace.oldRows(),
                        replace.parameterCount(),
                        part.request().at(),
                        part);
                yield deletes.survey(begun, part).digest().rows();
            }
            case ParsedCommand delete ->
                deletes.survey(deletes.beginHeld((ParsedCommand.Delete) delete, table, part), part)
                        .digest()
                        .rows();
        };
    }

    private long countRows(UpdateSource update, RunningQuery part) {
        return countRows(
                update.selecting(PLACE),
                ParsedSelect.parameterCountOf(update.selecting(table.schema().columns())),
                part);
    }

    /** The FROM and WHERE of a DELETE or an UPDATE. */
    Optional<Select> parse(Deadline deadline) {
        Rewrites rewrites = services.rewrites();
        Query rows = switch (services.parser().apply(sql)) {
            case ParsedCommand.Update update ->
                rewrites.sourceOf(update, table, sql, deadline).selecting(PLACE);
            case ParsedCommand.Delete delete -> rewrites.oldRowsOf(delete, sql, deadline);
            default -> null;
        };
        return rows != null && rows.body() instanceof Select select && rows.equals(Query.of(select))
                ? Optional.of(select)
                : Optional.empty();
    }

    /** @param positions it selects only that hidden column */
    long countRows(Query positions, int parameterCount, RunningQuery part) {
        ConvertedRows rows = services.inserts()
                .plan(positions, parameterCount, table, PLACE, part)
                .start();
        long found = 0;
        for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
            found += batch.rowCount();
        }
        return found;
    }
}
