package io.tidewater.sql.plan;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.engine.Results;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Parser;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlPrinter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What the user may have meant by a condition that the 0.5.0 preview stored wrongly. */
public record Meanings(Engine engine, List<Column> columns, Deadline deadline) {
    private static final int SEASONS = 4;
    private static final Duration SEASON = Duration.ofDays(91);

    /**
     * None if the text is sound. If it converts a TIMETZ to a named zone, there is one for the zone's offset in each season, the latest
     * first.
     */
    public List<String> of(String predicate, Instant now) {
        Expr stored;
        try {
            Select select = (Select)
                    new Parser(engine).parse("SELECT " + predicate, deadline).body();
            stored = select.items().getFirst().value();
        } catch (TidewaterException e) {
            if (!QueryErrors.isDueToSql(e)) {
                throw e;
            }
            // Its guards have made it deeper than a statement may be.
            return List.of();
        }
        Expr written = Guards.asWritten(stored);
        Set<Expr> zoned = written.nodes().distinct().filter(this::dependsOnDay).collect(Collectors.toSet());
        return IntStream.range(0, SEASONS)
                .mapToObj(ago -> onDay(written, zoned, now.minus(SEASON.multipliedBy(ago))))
                .distinct()
                .filter(meaning -> !meaning.equals(stored))
                .map(SqlPrinter::print)
                .toList();
    }

    private boolean dependsOnDay(Expr node) {
        if (!Exprs.isCall(node, "timezone") || node.children().size() != 2) {
            return false;
        }
        String sql = "SELECT typeof(first(%s)) = 'VARCHAR' AND typeof(first(%s)) = 'TIME WITH TIME ZONE' FROM stub"
                .formatted(SqlPrinter.print(node.children().getFirst()), SqlPrinter.print(node));
        Input stub = new Input.Batches(Results.columnsOf(columns), List.of());
        return engine.run(new EngineStatement(sql, List.of(), Map.of("stub", stub)), deadline)
                .drain()
                .getFirst()
                .column(0)
                .booleanAt(0);
    }

    private static Expr onDay(Expr given, Set<Expr> zoned, Instant day) {
        Expr node = given.mapChildren(child -> onDay(child, zoned, day));
        if (!zoned.contains(given)) {
            return node;
        }
        Expr moment = Expr.Cast.of(Expr.Literal.of(day.toString()), "TIMESTAMPTZ");
        Expr offset = Expr.Call.of(
                "-", Expr.Call.of("timezone", node.children().getFirst(), moment), Expr.Cast.of(moment, "TIMESTAMP"));
        return Expr.Call.of("timezone", offset, node.children().getLast());
    }
}
