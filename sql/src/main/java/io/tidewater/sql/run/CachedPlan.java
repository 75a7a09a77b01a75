package io.tidewater.sql.run;

import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.plan.Arguments;
import io.tidewater.sql.plan.Conditions.Condition;
import io.tidewater.sql.plan.PlainSelect;
import io.tidewater.sql.plan.Plan;
import io.tidewater.sql.plan.Read;
import io.tidewater.sql.plan.Source;
import io.tidewater.sql.plan.Step;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What is known of a SELECT of one table or view, whatever its parameters' values. Any thread may use it. */
public final class CachedPlan {
    final TableDefinition table;
    final Map<String, Source> sources;
    final int parameterCount;

    /** The plan that leaves work to the nodes with the rows. Null if Java cannot do all of it. */
    final @Nullable Plan inJava;

    private final @Nullable PlainSelect plain;

    /** What the router's paths have made of it. Two threads may both set it, to no harm. */
    volatile @Nullable List<ShortReadRouter.Route> routes;

    /** The route that last answered or refused it. */
    volatile ShortReadRouter.@Nullable Route usualRoute;

    CachedPlan(
            TableDefinition table,
            Map<String, Source> sources,
            int parameterCount,
            @Nullable PlainSelect plain,
            @Nullable Plan pushedDown) {
        this.table = table;
        this.sources = sources;
        this.parameterCount = parameterCount;
        this.plain = plain;
        this.inJava = pushedDown != null
                        && pushedDown.steps() != null
                        && pushedDown.reads().getFirst().needsNoEngine()
                ? pushedDown
                : null;
    }

    public Optional<PlainSelect> plain() {
        return Optional.ofNullable(plain);
    }

    /**
     * Whether it may run in the place of a statement that has these values as literals. Java alone must turn each into a filter or a
     * search's text, since DuckDB can read a parameter otherwise than its literal.
     */
    boolean standsFor(List<@Nullable Object> values) {
        if (inJava == null) {
            return false;
        }
        Arguments arguments = new Arguments(values, values.size(), Instant.now());
        Read read = inJava.reads().getFirst();
        List<Condition> conditions = new ArrayList<>(read.conditions());
        for (Step step : Objects.requireNonNull(inJava.steps())) {
            if (step instanceof Step.Filter filter) {
                conditions.addAll(filter.conditions());
            }
        }
        return Pruning.inJava(arguments).exactFilters(conditions).isPresent()
                && (read instanceof Read.Search search
                        ? new ReadRequests(arguments).seeksText(search)
                        : !conditions.isEmpty());
    }

    /** See {@link Plan#weight}. */
    int weight() {
        return Math.max(1, (plain == null ? 0 : plain.plan().weight()) + (inJava == null ? 0 : inJava.weight()));
    }
}
