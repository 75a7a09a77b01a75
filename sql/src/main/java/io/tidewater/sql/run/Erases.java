package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.PrimaryKey;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.tree.SqlErrors;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Works out the {@link Erasure} that an ERASE stands for, and stores its condition. */
final class Erases {
    /** Each read of the table may have to apply them all. */
    private static final int MAX_PENDING = 100;

    /** Each has a range for every partition in the table's definition. */
    private static final int MAX_PENDING_RANGES = 16_384;

    /** Each read holds their conditions, and DuckDB takes about 3 s to plan a MiB of them. */
    private static final int MAX_PENDING_BYTES = 2 << 20;

    record Prepared(Erasure erasure, Deletes.Done done) {}

    /** The stored rows that meet a condition, with those that have been replaced or deleted. */
    private record Matches(ErasureCondition condition, Erasure.Footprint footprint, long rows) {}

    private final Deletes deletes;
    private final Selects selects;
    private final Catalog catalog;

    Erases(Deletes deletes, Selects selects, Catalog catalog) {
        this.deletes = deletes;
        this.selects = selects;
        this.catalog = catalog;
    }

    /** Blocks until every row that it has seen is durable. It holds only for this revision of the table. */
    Prepared prepare(ParsedCommand.Delete erase, TableDefinition table, RunningQuery query) {
        int maxPending = Math.clamp(MAX_PENDING_RANGES / table.partitionCount(), 1, MAX_PENDING);
        List<Erasure> pending = table.erasures().pending();
        if (pending.size() >= maxPending
                || pending.stream().mapToLong(Erasure::conditionBytes).sum() >= MAX_PENDING_BYTES) {
            throw QueryErrors.overloaded(
                    "%s ERASEs wait for the files of %s to be rewritten. Try again later, with many values in one statement"
                            .formatted(pending.size(), table.name()));
        }
        Deletes.Survey survey = deletes.survey(erase, table, query);
        PrimaryKey key = table.primaryKey();
        if (key != null && !key.fieldIds().containsAll(survey.plan().fieldIds())) {
            throw SqlErrors.invalid(
                    "In a table with a primary key, ERASE can name only that key's columns, or it could bring back a replaced row."
                            + " To go by another column, write WHERE key_column IN (SELECT key_column FROM %s WHERE ...)",
                    table.name());
        }
        Cut next = deletes.awaitNextCut(survey, table, query);
        Matches matches = deletes.asPartOf(query, List.of(survey.at()), part -> match(survey, table, next, part));
        return new Prepared(
                catalog.prepareErasure(table.id(), matches.condition, matches.footprint, query.deadline()),
                new Deletes.Done(matches.rows, deletes.tokenOf(next, query)));
    }

    private Matches match(Deletes.Survey survey, TableDefinition table, Cut next, RunningQuery query) {
        ConditionMatches stored = selects.plan(survey.plan().closed(), query).matches(survey.cut(), true);
        ErasureCondition condition = stored.conditionOf(survey.plan(), next);
        Optional<Column> time = table.timeColumn();
        String day = time.map(column -> "%s::DATE - DATE '1970-01-01'".formatted(Deletion.nameOf(column.fieldId())))
                .orElse("NULL");
        return stored.read(
                condition,
                ErasureCondition.columnsFor(time.stream().toList(), List.of(condition), table),
                "%s, count(*), min(%s), max(%<s), min(%s)::BIGINT, max(%<s)::BIGINT"
                        .formatted(
                                Deletion.nameOf(Column.PARTITION.fieldId()),
                                Deletion.nameOf(Column.POSITION.fieldId()),
                                day),
                groups -> sumUp(groups, condition, table, next));
    }

    private static Matches sumUp(BatchStream groups, ErasureCondition condition, TableDefinition table, Cut next) {
        SortedMap<Integer, LongSummaryStatistics> positions = new TreeMap<>();
        LongSummaryStatistics days = new LongSummaryStatistics();
        long rows = 0;
        for (ColumnBatch batch = groups.next(); batch != null; batch = groups.next()) {
            for (int row = 0; row < batch.rowCount(); row++) {
                rows += batch.column(1).longAt(row);
                addEnds(
                        batch,
                        2,
                        row,
                        positions.computeIfAbsent(batch.column(0).intAt(row), _ -> new LongSummaryStatistics()));
                addEnds(batch, 4, row, days);
            }
        }
        PositionRanges.Builder ranges = new PositionRanges.Builder();
        positions.forEach((partition, ends) -> ranges.add(partition, ends.getMin() - 1, ends.getMax()));
        long unitsPerDay = table.timeColumn()
                        .filter(column -> column.type().equals(ColumnType.DATE))
                        .isPresent()
                ? 1
                : TimeUnit.DAYS.toMicros(1);
        // Days beyond this, as of an infinite time, stand for no limit.
        long maxDay = Long.MAX_VALUE / unitsPerDay - 1;
        return new Matches(
                condition,
                new Erasure.Footprint(
                        next.schemaVersion(),
                        ranges.build(),
                        days.getMin() < -maxDay ? Long.MIN_VALUE : Math.min(days.getMin(), maxDay) * unitsPerDay,
                        days.getMax() > maxDay
                                ? Long.MAX_VALUE
                                : (Math.max(days.getMax(), -maxDay) + 1) * unitsPerDay - 1),
                rows);
    }

    /** A least and a greatest value, which lie in two columns side by side. */
    private static void addEnds(ColumnBatch batch, int firstColumn, int row, LongSummaryStatistics ends) {
        if (!batch.column(firstColumn).isNull(row)) {
            ends.accept(batch.column(firstColumn).longAt(row));
            ends.accept(batch.column(firstColumn + 1).longAt(row));
        }
    }
}
