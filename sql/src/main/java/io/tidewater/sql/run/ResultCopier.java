package io.tidewater.sql.run;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.sql.BulkWrite;
import io.tidewater.spi.sql.RowWriter;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.plan.ParsedSelect;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.statement.TableDefinitions;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Parser;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.List;
import java.util.function.Supplier;

/** Streams the result of a CREATE TABLE AS through this node into its staging table. */
final class ResultCopier {
    /** A batch is sent once it has this size. A few fit the smallest hot tier. */
    private static final int BATCH_BYTES = 1 << 20;

    /** A running SELECT, whose rows are {@linkplain Inserts#converting converted} for the table that they will make. */
    record Source(TableDefinition table, BatchStream pairs, StatementSnapshot snapshot) {}

    private final Parser parser;
    private final Selects selects;
    private final Supplier<RowWriter> writer;
    private final MemoryPool pool;

    ResultCopier(Parser parser, Selects selects, Supplier<RowWriter> writer, MemoryPool pool) {
        this.parser = parser;
        this.selects = selects;
        this.writer = writer;
        this.pool = pool;
    }

    Source open(ParsedCommand.CreateTableAs command, long tableId, RunningQuery query) {
        String sql = SqlDialect.trimmed(query.sql());
        Query select = parser.parse(sql, command.start(), query.deadline());
        Selects.Planned planned = selects.plan(new ParsedSelect(select, SqlDialect.of(sql)), query);
        List<ResultColumn> shown = planned.plan().columns();
        if (shown.stream().anyMatch(column -> column.sqlType().equals(ResultColumn.NUMERIC_TEXT))) {
            // Such a numeric has no fixed scale. It leaves a subquery as a DECIMAL of the same value, or fails.
            TableDefinitions.requireColumnNames(
                    shown.stream().map(ResultColumn::name).toList());
            Relation inner = new Relation.Derived(select, Relation.Alias.of("stored"));
            Query outer = Query.of(Select.of(List.of(Item.of(Expr.Star.ALL)), inner, null));
            planned = selects.plan(new ParsedSelect(outer, SqlDialect.of(sql)), query);
        }
        TableDefinition table =
                TableDefinitions.createFor(command.table(), planned.plan().columns(), tableId);
        if (!query.tables().isEmpty()) {
            // The readers of its sources alone must not see its text.
            query.addTables(List.of(table));
        }
        BatchStream pairs = planned.startForCopy(
                inner -> Inserts.converting(inner, table.schema().columns()));
        return new Source(table, pairs, planned.snapshot());
    }

    /** Returns the number of rows, once all are durable. */
    long copy(Source source, TableDefinition staging, RunningQuery query) {
        BulkWrite write = query.hold(writer.get().fill(staging, query.deadline()), BulkWrite::close);
        List<Column> columns = staging.schema().columns();
        BatchBuilder rows = new BatchBuilder(columns);
        long count = 0;
        for (ColumnBatch pairs = source.pairs().next();
                pairs != null;
                pairs = source.pairs().next()) {
            Inserts.addConverted(pairs, columns, count, rows);
            count += pairs.rowCount();
            query.addRows(pairs.rowCount());
            if (rows.sizeBytes() >= BATCH_BYTES) {
                source.pairs().letGo();
                send(rows, write, query);
            }
        }
        if (rows.rowCount() > 0) {
            send(rows, write, query);
        }
        query.await(write.whenDurable());
        return count;
    }

    /** Only batches on their way hold a reservation. They give it back by themselves, so the SELECT never waits for its own reader. */
    private void send(BatchBuilder rows, BulkWrite write, RunningQuery query) {
        query.await(write.whenReady());
        MemoryPool.Reservation memory = pool.forRequest(rows.sizeBytes(), query.deadline(), () -> {
            TidewaterException ended = query.failure();
            if (ended != null) {
                throw ended;
            }
        });
        try {
            write.send(rows.buildForWrite()).whenComplete((_, _) -> memory.close());
        } catch (RuntimeException e) {
            memory.close();
            throw e;
        }
    }
}
