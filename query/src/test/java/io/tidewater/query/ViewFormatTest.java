package io.tidewater.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.scan.engine.DuckEngine;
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
}
