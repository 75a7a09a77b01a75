package io.tidewater.sql.run;

import io.tidewater.core.Deadline;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.plan.Plan;
import io.tidewater.sql.plan.Read;
import io.tidewater.sql.plan.Step;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/** The plan of a statement that may go by trips, whatever its parameters' values. Any thread may use it. */
final class ReadyPlan {
    private static final int MAX_DOUBLINGS = 6;
    private static final long TRUST_MILLIS = 3_000;

    final TableDefinition table;
    final Plan plan;
    final List<Step> steps;
    final int parameterCount;
    final List<ColumnType> inputTypes;

    private final AtomicInteger wastedInARow = new AtomicInteger();
    private final AtomicInteger toSkip = new AtomicInteger();
    private volatile long answeredMillis = Deadline.nowMillis();

    ReadyPlan(TableDefinition table, Plan plan, int parameterCount) {
        this.table = table;
        this.plan = plan;
        this.steps = Objects.requireNonNull(plan.steps());
        this.parameterCount = parameterCount;
        this.inputTypes = read().columns().stream().map(ResultColumn::carrier).toList();
    }

    /** Whether it has one read that looks short, and needs no DuckDB. */
    static boolean suits(Plan plan) {
        if (plan.steps() == null || !plan.reads().getFirst().needsNoEngine()) {
            return false;
        }
        return switch (plan.reads().getFirst()) {
            case Read.Scan scan -> scan.isNarrow();
            case Read.View view ->
                view.limit().count() == null || !view.conditions().isEmpty();
            case Read.Search _ -> true;
            case Read.Internal _ -> false;
        };
    }

    Read read() {
        return plan.reads().getFirst();
    }

    /** A trip that ends on the general path is wasted, so after each such the next is tried twice as late, until one is not. */
    boolean isWorthATrip() {
        return toSkip.get() <= 0 || toSkip.getAndDecrement() <= 0;
    }

    /** While trips answer other reads of it, skipping them would turn each miss into many. */
    void noteWasted() {
        if (Deadline.nowMillis() - answeredMillis < TRUST_MILLIS) {
            return;
        }
        toSkip.set((1 << wastedInARow.getAndUpdate(count -> Math.min(count + 1, MAX_DOUBLINGS))) - 1);
    }

    void noteAnswered() {
        answeredMillis = Deadline.nowMillis();
        wastedInARow.set(0);
        toSkip.set(0);
    }
}
