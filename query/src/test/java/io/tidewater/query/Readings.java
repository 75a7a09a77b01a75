package io.tidewater.query;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.IndexDefinition;
import io.tidewater.spi.table.Stemming;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.sql.extension.Searches;
import io.tidewater.sql.extension.Views;
import io.tidewater.sql.plan.ViewPlan;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A table of readings with notes, and two ways to answer each question about it: from pieces and from every row. */
final class Readings {
    static final LocalDateTime NOW = LocalDateTime.of(2027, 1, 5, 12, 0);
    static final long NOW_MICROS = NOW.toEpochSecond(ZoneOffset.UTC) * 1_000_000;
    static final Column TS = new Column(3, "ts", ColumnType.TIMESTAMP, true);
    static final Column FEEDER = new Column(4, "feeder", ColumnType.INTEGER, true);
    static final Column NOTE = new Column(6, "note", ColumnType.TEXT, true);
    static final List<Column> COLUMNS = List.of(TS, FEEDER, new Column(5, "wh", ColumnType.BIGINT, true), NOTE);

    static final ViewDefinition PER_MINUTE = view(
            101,
            "SELECT date_trunc('minute', ts) AS minute, feeder, sum(wh) AS wh, count(*) AS n FROM readings GROUP BY 1, 2");
    /** A variance of whole numbers times the count squared is whole, so it can be compared exactly. */
    static final ViewDefinition PER_FEEDER = view(102, """
            SELECT feeder, max(ts) AS latest, min(note) FILTER (wh > 0) AS note, count(DISTINCT wh % 5) AS kinds,
                arg_max(feeder, ts) AS last, round(var_pop(wh % 100) * count(*) * count(*))::BIGINT AS spread
            FROM readings WHERE wh IS NOT NULL GROUP BY ALL HAVING count(*) > 1""");

    static final ViewDefinition TOTAL = view(103, "SELECT count(*) AS n, sum(wh) AS wh FROM readings");
    static final ViewDefinition NOTHING =
            view(104, "SELECT note, count(*) AS n FROM readings WHERE feeder < 0 GROUP BY note");
    static final IndexDefinition INDEX = new IndexDefinition(201, "notes", NOTE.fieldId(), Stemming.NONE);

    private static final List<String> WORDS =
            List.of("oil", "leak", "Leaks", "transformer", "transfórmer", "pole", "pool", "fuse", "变压器", "Ölleck");
    static final List<String> SEARCHES = List.of(
            "oil",
            "oil leak",
            "\"oil leak\"",
            "NOT fuse",
            "lea* -pole",
            "pool~1 OR 变压",
            "(TRANSFORMER OR olleck) AND NOT oil",
            "absent");

    private Readings() {}

    static ViewDefinition view(long id, String sql) {
        return new ViewDefinition(id, "view" + id, sql, 1);
    }

    static TableDefinition table(
            long revision, long retentionMillis, List<ViewDefinition> views, List<IndexDefinition> indexes) {
        return new TableDefinition(
                7,
                "readings",
                revision,
                6,
                List.of(new Schema(1, COLUMNS, 6)),
                TS.fieldId(),
                0,
                retentionMillis,
                views,
                indexes);
    }

    /** Mostly of the last hour, some weeks late, with nulls, and with sums that pass 64 bits. */
    static ColumnBatch randomBatch(Random random, int rowCount) {
        BatchBuilder batch = new BatchBuilder(COLUMNS);
        for (int row = 0; row < rowCount; row++) {
            LocalDateTime time = NOW.minusSeconds(random.nextInt(random.nextInt(5) == 0 ? 30 * 86_400 : 3_600));
            String note = Stream.generate(() -> WORDS.get(random.nextInt(WORDS.size())))
                    .limit(random.nextInt(6))
                    .collect(Collectors.joining(" "));
            long wh = random.nextInt(20) == 0 ? Long.MAX_VALUE - random.nextInt(100) : random.nextInt(1_000) - 100;
            batch.addRow(Stream.of(time, random.nextInt(8), wh, note)
                    .map(value -> random.nextInt(15) == 0 ? null : value)
                    .toArray());
        }
        return batch.buildForWrite();
    }

    static List<List<Object>> read(StageCluster cluster, String nodeId, ViewDefinition view, Cut cut) {
        return read(cluster, nodeId, view, cut, List.of(), "true");
    }

    static List<List<Object>> read(
            StageCluster cluster,
            String nodeId,
            ViewDefinition view,
            Cut cut,
            List<ColumnFilter> keyFilters,
            String where) {
        StageCluster.Node node = cluster.node(nodeId);
        ViewPlan plan = node.compiler().compile(cluster.table.definition(), view, deadline());
        try (BatchStream partials = partials(cluster, nodeId, view, cut, keyFilters)) {
            return query(
                    node, plan.finalSql("readings"), where, new Input.Batches(partials.columns(), partials.drain()));
        }
    }

    /** The filters are for {@link #PER_MINUTE}, whose feeder has the field ID of the table's. */
    static BatchStream partials(
            StageCluster cluster, String nodeId, ViewDefinition view, Cut cut, List<ColumnFilter> keyFilters) {
        StageCluster.Node node = cluster.node(nodeId);
        TableDefinition table = cluster.table.definition();
        ViewPlan plan = node.compiler().compile(table, view, deadline());
        List<ColumnFilter> rowFilters = keyFilters.stream()
                .filter(filter -> filter.fieldId() == FEEDER.fieldId())
                .toList();
        return node.derived()
                .views()
                .partials(new Views.Read(table, view, plan, cut, null, keyFilters, rowFilters), deadline());
    }

    static List<List<Object>> recompute(StageCluster cluster, ViewDefinition view, Cut cut, String where) {
        return query(
                cluster.node(cluster.running().getFirst()),
                view.sql(),
                where,
                cluster.table.rowsAt(cut, null, COLUMNS));
    }

    static List<List<Object>> search(StageCluster cluster, String nodeId, String search, Cut cut) {
        return byPosition(hits(cluster, nodeId, search, cut));
    }

    static BatchStream hits(StageCluster cluster, String nodeId, String search, Cut cut) {
        Searches.Read read = new Searches.Read(
                cluster.table.definition(), INDEX, search, cut, null, allColumns(cluster, cut), List.of(), null, null);
        return cluster.node(nodeId).derived().searches().matches(read, deadline());
    }

    static List<List<Object>> testEveryRow(StageCluster cluster, String search, Cut cut) {
        Map<String, Input> rows = Map.of("readings", cluster.table.rowsAt(cut, null, allColumns(cluster, cut)));
        EngineStatement statement = new EngineStatement("FROM readings WHERE matches(note, $1)", List.of(search), rows);
        return byPosition(cluster.node(cluster.running().getFirst()).engine().run(statement, deadline()));
    }

    private static List<List<Object>> byPosition(BatchStream rows) {
        return Results.rowsOf(rows.drain()).stream()
                .sorted(Comparator.<List<Object>, Integer>comparing(row -> (Integer) row.get(0))
                        .thenComparing(row -> (Long) row.get(1)))
                .toList();
    }

    private static List<Column> allColumns(StageCluster cluster, Cut cut) {
        List<Column> own =
                cluster.table.definition().schema(cut.schemaVersion()).columns();
        return Stream.concat(Stream.of(Column.PARTITION, Column.POSITION), own.stream())
                .toList();
    }

    private static List<List<Object>> query(StageCluster.Node node, String sql, String where, Input rows) {
        String ordered = "SELECT COLUMNS(*)::TEXT FROM (%s) WHERE %s ORDER BY ALL".formatted(sql, where);
        return Results.rowsOf(node.engine()
                .run(new EngineStatement(ordered, List.of(), Map.of("readings", rows)), deadline())
                .drain());
    }

    private static Deadline deadline() {
        return Deadline.afterMillis(60_000);
    }
}
