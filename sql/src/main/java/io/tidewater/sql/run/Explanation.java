package io.tidewater.sql.run;

import io.tidewater.core.schema.Column;
import io.tidewater.scan.ScanStatistics;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.sql.plan.Plan;
import io.tidewater.sql.plan.Read;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** The lines that EXPLAIN gives. After a run, they include what each read cost. */
final class Explanation {
    private static final int MAX_LISTED_VALUES = 10;

    private final Inputs inputs;
    private final Plan plan;
    private final List<String> lines = new ArrayList<>();

    private Explanation(Selects.Planned select) {
        this.plan = select.plan();
        this.inputs = select.inputs();
    }

    static List<String> of(Selects.Planned select) {
        select.adaptUnread();
        Explanation explanation = new Explanation(select);
        explanation.lines.add("Coordinator, as a %s query".formatted(select.isLong() ? "long" : "short"));
        explanation.lines.add("  runs: " + select.plan().sql());
        if (select.steps().isPresent()) {
            explanation.lines.add("  or finishes without DuckDB");
        }
        select.plan().reads().forEach(read -> explanation.describe(read, ""));
        return explanation.lines;
    }

    static String millis(long micros) {
        return String.format(Locale.ROOT, "%.1f ms", micros / 1e3);
    }

    private void describe(Read read, String indent) {
        Inputs.Parts parts = inputs.partsOf(read).orElse(null);
        LiveRead live = parts == null ? inputs.live(read).orElse(null) : null;
        boolean isAsStored = live == null || live.isAsStored();
        boolean usesLists = live != null && live.usesLists();
        boolean isInPlace = indent.isEmpty() && plan.inPlace().contains(read.input());
        lines.add(indent + read.input() + ": "
                + (parts != null ? title(parts) : isAsStored ? title(read) : titleWithDeadRows(read, usesLists))
                + (isInPlace ? ", read in place" : ""));
        String inner = indent + "  ";
        List<Column> fields = switch (read) {
            case Read.Scan scan -> scan.fields();
            case Read.Search search -> search.fields();
            case Read.View view -> view.view().plan().partialColumns();
            case Read.Internal _ -> List.of();
        };
        if (!fields.isEmpty()) {
            lines.add(inner + "columns: " + fields.stream().map(Column::name).collect(Collectors.joining(", ")));
        }
        Pruning.Result pruned = inputs.filters(read);
        for (ColumnFilter filter : pruned.filters()) {
            fields.stream()
                    .filter(field -> field.fieldId() == filter.fieldId())
                    .forEach(field -> lines.add(inner + "prunes by: " + condition(field, filter)));
        }
        inputs.narrowing(read).ifPresent(narrowing -> lines.add(inner + "takes its keys from " + narrowing.from()));
        if (parts != null) {
            lines.add(inner + "each part runs: " + parts.split().sql());
            parts.split().reads().forEach(scan -> describe(scan, inner));
        }
        if (!isAsStored) {
            lines.add(inner + "leaves out dead rows, which were replaced or deleted");
            if (read instanceof Read.Scan scan && scan.fragment() != null) {
                lines.add(inner
                        + (scan.table().primaryKey() == null || usesLists
                                ? "then each fragment runs: "
                                : "then one node runs: ")
                        + scan.fragment().sql());
            }
        } else if (read instanceof Read.Scan scan && scan.fragment() != null) {
            lines.add(inner + "each fragment runs: " + scan.fragment().sql());
            if (pruned.exact() && scan.fragment().rollup() != null) {
                lines.add(inner + "or rolls its rows up directly");
            }
            if (pruned.exact() && scan.fragment().ranking() != null) {
                lines.add(inner + "or picks its first rows directly");
            }
        }
        MeteredStream stream = inputs.opened(read);
        if (stream != null) {
            stream.statistics().ifPresent(statistics -> describe(statistics, inner));
            stream.partsSummary().ifPresent(summary -> lines.add(inner + summary));
            lines.add(inner + "received: %s rows, %s bytes".formatted(stream.rows(), stream.bytes()));
        }
        Inputs.broadcastOf(read).forEach(small -> describe(small, inner));
    }

    private void describe(ScanStatistics statistics, String indent) {
        ScanStatistics.Tier hot = statistics.hot();
        ScanStatistics.Tier cold = statistics.cold();
        lines.add(indent + "planning: %s, %s replans".formatted(millis(statistics.planMicros()), statistics.replans()));
        lines.add(indent
                + "hot tier: %s rows, %s bytes, %s, %s runs of DuckDB"
                        .formatted(hot.rows(), hot.bytes(), millis(hot.micros()), hot.fragments()));
        lines.add(indent
                + "cold tier: %s files, %s rows, %s bytes (%s fetched), %s, %s runs of DuckDB"
                        .formatted(
                                cold.files(),
                                cold.rows(),
                                cold.bytes(),
                                cold.fetchedBytes(),
                                millis(cold.micros()),
                                cold.fragments()));
        lines.add(indent + "longest wait: " + statistics.longest().describe());
    }

    private static String title(Inputs.Parts parts) {
        return "%s parts, by %s of %s"
                .formatted(
                        parts.parts().size(),
                        parts.parts().getFirst().modulus() > 1 ? "hashes" : "ranges",
                        parts.split().by().stream()
                                .map(by -> by.input() + "." + by.column().name())
                                .collect(Collectors.joining(", ")));
    }

    private static String title(Read read) {
        return switch (read) {
            case Read.Scan scan -> "scan of %s, %s".formatted(scan.table().name(), work(scan));
            case Read.Search search ->
                "search of %s in index %s%s"
                        .formatted(search.table().name(), search.index().name(), work(search));
            case Read.View view ->
                "partial rows of view " + view.view().definition().name()
                        + (view.totals() != null
                                ? ", totalled on each node"
                                : view.limit().count() != null ? ", of its first groups" : "");
            case Read.Internal internal -> "system." + internal.table().name();
        };
    }

    /** An index's order cannot be used, and without lists neither can a view's pieces. */
    private static String titleWithDeadRows(Read read, boolean usesLists) {
        return switch (read) {
            case Read.Search search ->
                "search of %s in index %s"
                        .formatted(search.table().name(), search.index().name());
            case Read.View view
            when usesLists ->
                "view %s, less its dead rows".formatted(view.view().definition().name());
            case Read.View view ->
                "view %s, computed from a scan of %s"
                        .formatted(
                                view.view().definition().name(),
                                view.view().table().name());
            case Read.Scan _, Read.Internal _ -> title(read);
        };
    }

    private static String work(Read.Search search) {
        return search.fragment() != null
                ? ", partial aggregate"
                : search.ranking() != null ? ", best hits of each node" : "";
    }

    private static String work(Read.Scan scan) {
        Read.Fragment fragment = scan.fragment();
        if (fragment == null) {
            return "rows";
        }
        return switch (fragment.work()) {
            case FILTER -> "filtered rows";
            case LIMIT -> "limit";
            case TOP_N -> "top-N";
            case PARTIAL_AGGREGATE -> (fragment.broadcast().isEmpty() ? "" : "broadcast join, ") + "partial aggregate";
        };
    }

    private static String condition(Column column, ColumnFilter filter) {
        if (filter.lower() != null && filter.upper() != null) {
            return "%s between %s and %s"
                    .formatted(column.name(), show(filter.lower(), column), show(filter.upper(), column));
        }
        if (filter.lower() != null) {
            return column.name() + " >= " + show(filter.lower(), column);
        }
        if (filter.upper() != null) {
            return column.name() + " <= " + show(filter.upper(), column);
        }
        String end = filter.anyOf().size() > MAX_LISTED_VALUES ? ", ...)" : ")";
        return filter.anyOf().stream()
                .limit(MAX_LISTED_VALUES)
                .map(value -> show(value, column))
                .collect(Collectors.joining(", ", column.name() + " in (", end));
    }

    private static String show(Object value, Column column) {
        return switch (column.type().kind()) {
            case DATE -> LocalDate.ofEpochDay((Long) value).toString();
            case TIMESTAMP, TIMESTAMPTZ ->
                Instant.EPOCH.plus((Long) value, ChronoUnit.MICROS).toString();
            case BOOLEAN, INTEGER, BIGINT, REAL, DOUBLE, DECIMAL, TEXT, BLOB, UUID -> value.toString();
        };
    }
}
