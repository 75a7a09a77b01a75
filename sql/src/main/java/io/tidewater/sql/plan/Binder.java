package io.tidewater.sql.plan;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.sql.tree.Query;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks DuckDB for a query's names and types, against empty stand-ins for its inputs. It serves one planning. */
final class Binder {
    private final Engine engine;
    private final int parameterCount;
    private final List<@Nullable Object> parameters;
    private final Deadline deadline;
    private final Map<String, Input> stubs = new HashMap<>();

    /** The parameters may be left out. */
    Binder(Engine engine, int parameterCount, List<@Nullable Object> parameters, Deadline deadline) {
        this.engine = engine;
        this.parameterCount = parameterCount;
        this.parameters = parameters;
        this.deadline = deadline;
    }

    void declare(String input, List<ResultColumn> columns) {
        stubs.put(input, new Input.Batches(columns, List.of()));
    }

    Engine.Description describe(Query query) {
        return engine.describe(new EngineStatement(print(query), parameters, stubs), deadline);
    }

    String print(Query query) {
        return Arguments.print(query, parameterCount);
    }

    /** Empty if the query does not bind on its own, as when it names a column or a CTE of an enclosing one. */
    Optional<List<ResultColumn>> columnsAlone(Query query) {
        return unlessInvalid(() -> describe(query).columns());
    }

    /** Empty if DuckDB finds fault with the SQL. */
    static <T> Optional<T> unlessInvalid(Supplier<T> binding) {
        try {
            return Optional.of(binding.get());
        } catch (TidewaterException e) {
            if (!QueryErrors.isDueToSql(e)) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
