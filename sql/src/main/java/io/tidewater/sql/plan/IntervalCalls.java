package io.tidewater.sql.plan;

import io.tidewater.sql.postgres.Translator;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Select;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * DuckDB gets the average, the least and the greatest of intervals wrong, so the translator rewrites them in DuckDB's dialect too. This
 * tells, without binding a query, whether it may have one.
 */
enum IntervalCalls {
    NONE,
    /** The query calls such a function, but makes no interval itself. */
    ONLY_OF_SOURCES,
    POSSIBLE;

    private static final Pattern MAKERS = Pattern.compile("-|subtract|age|normalized_interval|to_(\\w+s|millennia)");

    static IntervalCalls in(Query query) {
        List<Expr> calls = query.allNodes().filter(Translator::mayCorrect).toList();
        if (calls.isEmpty()) {
            return NONE;
        }
        return calls.stream().anyMatch(IntervalCalls::mayMakeInterval)
                        || query.blocks().anyMatch(IntervalCalls::mayGiveInterval)
                ? POSSIBLE
                : ONLY_OF_SOURCES;
    }

    boolean arePossible(Collection<Source> sources) {
        return this == POSSIBLE
                || (this == ONLY_OF_SOURCES
                        && sources.stream()
                                .filter(source -> !(source instanceof Source.Table))
                                .flatMap(source -> source.columns().stream())
                                .anyMatch(column -> column.sqlType().contains("INTERVAL")));
    }

    private static boolean mayGiveInterval(Query block) {
        return block.body() instanceof Select select
                && block.withBody(select.withWhere(null)).expressions().stream()
                        .anyMatch(IntervalCalls::mayMakeInterval);
    }

    private static boolean mayMakeInterval(Expr expr) {
        return expr.contains(node ->
                (node instanceof Expr.Call call && MAKERS.matcher(call.name()).matches())
                        || (node instanceof Expr.Cast cast
                                && cast.type().toUpperCase(Locale.ROOT).contains("INTERVAL")));
    }
}
