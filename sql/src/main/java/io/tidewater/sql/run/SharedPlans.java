package io.tidewater.sql.run;

import com.github.benmanes.caffeine.cache.Cache;
import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.scan.cache.Caches;
import io.tidewater.scan.cache.Memo;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.sql.plan.Arguments;
import io.tidewater.sql.plan.Conditions.Condition;
import io.tidewater.sql.plan.Literals;
import io.tidewater.sql.plan.Plan;
import io.tidewater.sql.plan.Read;
import io.tidewater.sql.plan.Source;
import io.tidewater.sql.plan.Step;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets statements that differ only in the literals of their WHERE run as one, which is then planned once. That is done only where
 * Java alone turns every literal into a filter, so DuckDB's reading of a parameter cannot differ from that of its literal.
 */
final class SharedPlans {
    private static final int MAX_SHAPES = 1_024;
    private static final int MAX_CHARS = 8 << 10;

    /** Whether a literal becomes a filter depends on its column's type. */
    private record Key(String sql, Map<String, Source> sources) {}

    /** What must take the literals: conditions, and perhaps a search. */
    private record Uses(List<Condition> conditions, Read.@Nullable Search search) {
        boolean areSureOf(Arguments arguments) {
            return Pruning.inJava(arguments).exactFilters(conditions).isPresent()
                    && (search == null || new Requests(arguments).seeksText(search));
        }
    }

    private final Cache<String, String> firstTexts = Caches.ofCount(MAX_SHAPES);
    /** Empty for a shape that cannot be shared. */
    private final Memo<Key, Optional<Uses>> uses = new Memo<>(MAX_SHAPES);

    /** The statement with parameters, or null unless that shape has come before with other literals. */
    @Nullable
    Literals repeatedShape(String sql, List<@Nullable Object> params) {
        Literals shape = literalsOf(sql, params);
        return shape == null || sql.equals(firstTexts.get(shape.sql(), _ -> sql)) ? null : shape;
    }

    /**
     * Whether the shape may run in the statement's place.
     *
     * @param planner is asked once for a shape and its sources
     */
    boolean isSafe(Literals shape, Map<String, Source> sources, Deadline deadline, Supplier<Plan> planner) {
        Optional<Uses> all = uses.get(new Key(shape.sql(), sources), deadline, () -> {
            try {
                return usesOf(planner.get());
            } catch (TidewaterException e) {
                if (!QueryErrors.isDueToSql(e)) {
                    throw e;
                }
                return Optional.empty();
            }
        });
        Arguments arguments = new Arguments(shape.params(), shape.params().size(), Instant.now());
        return all.filter(known -> known.areSureOf(arguments)).isPresent();
    }

    /** Null if the statement has no literal that could become a parameter. */
    static @Nullable Literals literalsOf(String sql, List<@Nullable Object> params) {
        // Too many values must stay an error.
        if (sql.length() > MAX_CHARS || !(params.isEmpty() || sql.contains("$" + params.size()))) {
            return null;
        }
        Literals shape = Literals.extract(sql, params);
        return shape.params().size() == params.size() ? null : shape;
    }

    private static Optional<Uses> usesOf(Plan plan) {
        if (plan.steps() == null || !plan.reads().getFirst().needsNoEngine()) {
            return Optional.empty();
        }
        Read read = plan.reads().getFirst();
        List<Condition> all = new ArrayList<>(read.conditions());
        for (Step step : plan.steps()) {
            if (step instanceof Step.Filter filter) {
                all.addAll(filter.conditions());
            }
        }
        Read.Search search = read instanceof Read.Search found ? found : null;
        return all.isEmpty() && search == null ? Optional.empty() : Optional.of(new Uses(all, search));
    }
}
