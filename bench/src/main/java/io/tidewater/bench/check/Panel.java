package io.tidewater.bench.check;

import io.tidewater.bench.workload.TableSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/** One of a dashboard's many statements. They differ in shape, and not only in their constants, so no two share a plan. */
record Panel(boolean isByKey, Step step, Filter filter, Form form) {
    static final List<Panel> ALL = all();

    record Step(String sql, int seconds) {}

    /** None but the first lets a null or 0 through, so the two need not be told apart. */
    record Filter(String sql, LongPredicate passes) {}

    enum Form {
        PLAIN,
        WITH,
        SUBQUERY
    }

    /** Totals for each step of time. The parameters are a key or a group, and the first time. */
    String sql(TableSpec table) {
        String measure = "\"%s\"".formatted(table.measure());
        String rows = "FROM \"%s\" WHERE \"%s\" = $1 AND ts >= $2%s"
                .formatted(
                        table.name(),
                        isByKey ? table.key().name() : table.group().name(),
                        filter.sql().replace("@", measure));
        String totals = "SELECT %s, count(*), sum(%s)".formatted(step.sql(), measure);
        return switch (form) {
            case PLAIN -> "%s %s GROUP BY 1 ORDER BY 1".formatted(totals, rows);
            case WITH -> "WITH chosen AS (SELECT ts, %s %s) %s FROM chosen GROUP BY 1".formatted(measure, rows, totals);
            case SUBQUERY -> "SELECT * FROM (%s AS total %s GROUP BY 1) ORDER BY total DESC".formatted(totals, rows);
        };
    }

    /** The second at which the step with this one begins. */
    long startOfStep(long second) {
        return second - second % step.seconds();
    }

    private static List<Panel> all() {
        List<Step> steps = List.of(
                new Step("date_trunc('second', ts)", 1),
                new Step("time_bucket(INTERVAL 10 SECOND, ts)", 10),
                new Step("date_trunc('minute', ts)", 60));
        List<Filter> filters = List.of(
                new Filter("", _ -> true),
                new Filter(" AND @ > 100", value -> value > 100),
                new Filter(" AND @ BETWEEN 50 AND 500", value -> value >= 50 && value <= 500),
                new Filter(" AND @ % 2 = 1", value -> value % 2 == 1),
                new Filter(
                        " AND (@ > 300 OR @ IN (10, 20, 30))",
                        value -> value > 300 || value == 10 || value == 20 || value == 30));
        List<Panel> panels = new ArrayList<>();
        for (Step step : steps) {
            for (Filter filter : filters) {
                for (Form form : Form.values()) {
                    panels.add(new Panel(true, step, filter, form));
                    panels.add(new Panel(false, step, filter, form));
                }
            }
        }
        return List.copyOf(panels);
    }
}
