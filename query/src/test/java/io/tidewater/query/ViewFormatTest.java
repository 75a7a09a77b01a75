package io.tidewater.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.derived.view.ViewKind;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.scan.engine.DuckEngine;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.sql.plan.ViewCompiler;
import io.tidewater.sql.plan.ViewPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each node works out a view's partial rows from its SQL, so builds that run together must all get the same. */
class ViewFormatTest {
    private static final List<String> ITEMS = List.of(
            "count(*) a, count(wh) b, count_if(wh > 0) c, sum(wh) d, avg(wh) e, min(note) f, max(ts) g",
            "sum(wh::DOUBLE) a, avg(wh::REAL) b, sum(wh::DECIMAL(18,2)) c, avg(wh::DECIMAL(38,6)) d",
            "var_pop(wh) a, var_samp(wh::DOUBLE) b, stddev_pop(wh::DECIMAL(18,2)) c, stddev_samp(feeder) d",
            "arg_min(note, ts) a, arg_max(wh, (ts, feeder)) b",
            "bool_and(wh > 0) a, bool_or(wh > 1) b, bit_and(wh) c, bit_or(wh) d, bit_xor(wh) e",
            "count(DISTINCT note) a, sum(wh) FILTER (wh > 0) b, sum(wh) / count(*) c");

    @Test
    void noViewsPartialRowsHaveChanged(@TempDir Path directory) throws IOException {
        List<String> lines = new ArrayList<>();
        try (LoopbackNode node = new LoopbackNode("n1", directory, Map.of());
                DuckEngine engine = new DuckEngine(node.context())) {
            for (String items : ITEMS) {
                ViewDefinition view = Readings.view(
                        1,
                        "SELECT date_trunc('minute', ts) AS minute, feeder, %s FROM readings GROUP BY 1, 2"
                                .formatted(items));
                ViewPlan plan = new ViewCompiler(engine)
                        .compile(Readings.table(1, 0, List.of(view), List.of()), view, Deadline.afterMillis(60_000));
                lines.add(plan.partialSql("rows"));
                lines.add(plan.partialColumns().stream()
                        .map(column -> column.fieldId() + " " + column.type())
                        .toList()
                        .toString());
            }
        }

        assertThat(Files.write(Path.of("target/views.txt"), lines))
                .hasSameTextualContentAs(Path.of("src/test/formats/views.txt"), UTF_8);
    }

    /** A change of these lines needs a higher {@code Translator.EDITION}. The last views are refused today, but a release took them. */
    @Test
    void storedPostgresViewsCompileAndHavePiecesOfTheirOwnTranslation(@TempDir Path directory) throws IOException {
        List<String> lines = new ArrayList<>();
        try (LoopbackNode node = new LoopbackNode("n1", directory, Map.of());
                DuckEngine engine = new DuckEngine(node.context())) {
            for (String item : List.of(
                    "sum(wh / 2) FILTER (WHERE note LIKE 'a\\_%')",
                    "sum(extract(epoch FROM ts - timestamp '2027-01-05') + extract(hour FROM ts))",
                    "to_json(ARRAY[min(wh * 0.5), max(wh * 0.5)])",
                    "max(extract(julian FROM ts))",
                    "max(len((ARRAY[ARRAY[wh]])[1]))",
                    "max((ARRAY[ts]::text[])[1])")) {
                ViewDefinition view =
                        Readings.view(1, SqlDialect.POSTGRES.mark("SELECT %s AS a FROM readings".formatted(item)));
                ViewPlan plan = new ViewCompiler(engine)
                        .compile(Readings.table(1, 0, List.of(view), List.of()), view, Deadline.afterMillis(60_000));
                assertThat(ViewKind.storageId(view))
                        .isNotEqualTo(ViewKind.storageId(Readings.view(1, "FROM readings")));
                lines.add(Long.toHexString(ViewKind.storageId(view)) + " " + plan.partialSql("rows"));
            }
        }

        assertThat(Files.write(Path.of("target/postgres-views.txt"), lines))
                .hasSameTextualContentAs(Path.of("src/test/formats/postgres-views.txt"), UTF_8);
    }
}
