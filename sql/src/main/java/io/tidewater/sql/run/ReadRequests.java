package io.tidewater.sql.run;

import io.tidewater.columns.filter.TopN;
import io.tidewater.core.Cut;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.sql.extension.Searches;
import io.tidewater.sql.extension.Views;
import io.tidewater.sql.plan.Arguments;
import io.tidewater.sql.plan.Constants;
import io.tidewater.sql.plan.Read;
import io.tidewater.sql.plan.Source;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Query;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Turns a plan's reads into what scans, views and indexes are asked, with one statement's values. */
final class ReadRequests {
    private static final int MAX_FIRST_ROWS = 100_000;

    private final Arguments arguments;

    ReadRequests(Arguments arguments) {
        this.arguments = arguments;
    }

    /** @param joined the tables that its fragment broadcasts */
    ScanRequest scan(
            Read.Scan scan, Pruning.Result pruned, Map<String, Input> joined, Cut cut, @Nullable PositionRanges only) {
        ScanRequest.Fragment fragment = null;
        if (scan.fragment() != null) {
            fragment = new ScanRequest.Fragment(
                    Read.Fragment.ROWS,
                    new EngineStatement(scan.fragment().sql(), arguments.values(), joined),
                    pruned.exact() ? scan.fragment().rollup() : null,
                    scan.givesRows() || scan.fragment().work() == Read.Work.LIMIT,
                    pruned.exact() ? topOf(scan, scan.fragment()) : null,
                    false,
                    firstRows(scan.fragment().limit()));
        }
        return new ScanRequest(cut, only, scan.fields(), pruned.filters(), fragment);
    }

    Views.Read view(Read.View planned, Pruning.Result pruned, Cut cut, @Nullable PositionRanges only) {
        Source.View view = planned.view();
        return new Views.Read(
                view.table(),
                view.definition(),
                view.plan(),
                cut,
                only,
                pruned.filters(),
                Pruning.rowFilters(view.plan(), pruned.filters()),
                planned.totals());
    }

    /** How many groups will do for a view's LIMIT, or 0 if all must be read. */
    int groupsWanted(Read.View planned, Pruning.Result pruned) {
        return pruned.exact() ? firstRows(planned.limit()) : 0;
    }

    /** Empty for a search for NULL, which matches nothing. */
    Optional<Searches.Read> search(Read.Search search, Pruning.Result pruned, Cut cut, @Nullable PositionRanges only) {
        Read.Fragment fragment = search.fragment();
        ScanRequest.Fragment summary = fragment == null
                ? null
                : new ScanRequest.Fragment(
                        Read.Fragment.ROWS,
                        new EngineStatement(fragment.sql(), arguments.values(), Map.of()),
                        pruned.exact() ? fragment.rollup() : null);
        Searches.Ranking ranking = search.ranking() != null && pruned.exact() ? ranking(search.ranking()) : null;
        return Constants.evaluate(search.query(), arguments)
                .map(text -> new Searches.Read(
                        search.table(),
                        search.index(),
                        text.toString(),
                        cut,
                        only,
                        search.fields(),
                        pruned.filters(),
                        summary,
                        ranking));
    }

    /** Any other value may have been a literal, which DuckDB would refuse. */
    boolean seeksText(Read.Search search) {
        return Constants.evaluate(search.query(), arguments).orElse(null) instanceof String;
    }

    private @Nullable TopN topOf(Read.Scan scan, Read.Fragment fragment) {
        Read.Ranking written = fragment.ranking();
        Searches.Ranking ranking = written == null ? null : ranking(written);
        return written == null || ranking == null
                ? null
                : new TopN(
                        written.by(),
                        written.descending(),
                        written.nullsFirst(),
                        ranking.count(),
                        scan.fields().subList(0, fragment.columns().size()));
    }

    private Searches.@Nullable Ranking ranking(Read.Ranking ranking) {
        int count = firstRows(ranking.count(), ranking.offset());
        return count == 0
                ? null
                : new Searches.Ranking(count, ranking.by().fieldId(), ranking.descending(), ranking.hasMoreKeys());
    }

    private int firstRows(Query.Limit limit) {
        return limit.count() == null ? 0 : firstRows(limit.count(), limit.offset());
    }

    /** What a LIMIT needs, or 0 if that is many or unknown. */
    private int firstRows(Expr count, @Nullable Expr offset) {
        int rows = rowCount(count) + (offset == null ? 0 : rowCount(offset));
        return rows < MAX_FIRST_ROWS ? rows : 0;
    }

    private int rowCount(Expr count) {
        return Constants.evaluate(count, arguments)
                .flatMap(value -> Constants.asFilterValue(value, ColumnType.BIGINT))
                .map(value -> Math.clamp((Long) value, 0, MAX_FIRST_ROWS))
                .orElse(MAX_FIRST_ROWS);
    }
}
