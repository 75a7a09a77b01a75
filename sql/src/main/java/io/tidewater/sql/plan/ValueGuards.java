package io.tidewater.sql.plan;

import io.tidewater.sql.tree.Query;
import java.util.Collection;
import java.util.function.UnaryOperator;

/**
 * The one list of guards that keep an expression clear of DuckDB's faults. A SELECT, a materialized view and the closed condition of an edit
 * all pass through it, and so agree on every row. See journal/duckdb-wrong-answers.md.
 */
final class ValueGuards {
    private ValueGuards() {}

    /** The query must bind. */
    static Query apply(Query query, Collection<Source> sources, Binder binder) {
        return apply(query, sources, binder, UnaryOperator.identity());
    }

    /** @param arrange moves conditions among the blocks, before the last guards hide their forms */
    static Query apply(Query query, Collection<Source> sources, Binder binder, UnaryOperator<Query> arrange) {
        Query zoned = AmbiguousZones.guard(query, new TextBesideDecimals(query, sources)::mayBeText, binder);
        return asAtLevel7(RareFaults.withPatchesOfNull(zoned), sources, binder, arrange);
    }

    /** For a materialized view of that level, whose pieces nodes of two releases may make. A new guard does not go here. */
    static Query asAtLevel7(Query query, Collection<Source> sources, Binder binder, UnaryOperator<Query> arrange) {
        Query spelled = new TextBesideDecimals(query, sources).mend(binder);
        Query typed = RareFaults.apply(MixedIntervals.applyByType(spelled, sources, binder), binder);
        return FaultyExpressions.apply(FaultyCollations.apply(arrange.apply(typed)));
    }
}
