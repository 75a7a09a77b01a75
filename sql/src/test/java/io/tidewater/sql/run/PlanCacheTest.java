package io.tidewater.sql.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import io.tidewater.sql.plan.Conditions;
import io.tidewater.sql.plan.Literals;
import io.tidewater.sql.plan.PlainSelect;
import io.tidewater.sql.plan.Plan;
import io.tidewater.sql.plan.Read;
import io.tidewater.sql.tree.Expr;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanCacheTest {
    private static final int STATEMENTS = 500;

    private final Cluster cluster = (Cluster) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Cluster.class},
            (_, method, _) -> method.getName().equals("featureLevel") ? 6 : ClusterState.UNKNOWN);

    @ParameterizedTest
    @CsvSource({"10, 500, 500", "1000, 1, 200"})
    void fewerStatementsAreRememberedIfTheyHaveManyColumns(int columnCount, long least, long most) {
        PlainSelect select = lookUp(columnCount);
        List<Literals> pages = IntStream.range(0, STATEMENTS)
                .mapToObj(page -> new Literals("SELECT * FROM t WHERE c3 = $1 OFFSET " + page, List.of(1L)))
                .toList();
        try (Threads threads = Threads.platform("planner", 1)) {
            CachedPlan plan = new CachedPlan(select.table(), Map.of(), 1, select, null);
            PlanCache cache = new PlanCache(cluster, (_, _) -> Optional.of(plan), threads);
            for (Literals page : pages) {
                // A statement is planned when it comes again.
                cache.consider(page, false).join();
                cache.consider(page, false).join();
            }

            long remembered = pages.stream()
                    .filter(page -> cache.consider(page, false).join() instanceof Optional<?> kept && kept.isPresent())
                    .count();

            assertThat(remembered).isBetween(least, most);
        }
    }

    private static PlainSelect lookUp(int columnCount) {
        List<Column> columns = IntStream.range(3, 3 + columnCount)
                .mapToObj(fieldId -> new Column(fieldId, "c" + fieldId, ColumnType.BIGINT, true))
                .toList();
        Schema schema = new Schema(1, columns, columns.getLast().fieldId());
        TableDefinition table = new TableDefinition(7, "t", 1, 1, List.of(schema), 0, 3, 0, List.of(), List.of());
        Conditions.Condition byKey =
                new Conditions.Condition(columns.getFirst(), Conditions.Kind.ONE_OF, List.of(new Expr.Parameter(1)));
        Read scan = new Read.Scan("r", table, columns, List.of(byKey), null);
        return new PlainSelect(table, new Plan("FROM r", List.of(scan), scan.columns(), null), 1, false, Set.of());
    }
}
