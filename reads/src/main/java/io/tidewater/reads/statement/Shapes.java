package io.tidewater.reads.statement;

import com.github.benmanes.caffeine.cache.Cache;
import io.tidewater.core.Deadline;
import io.tidewater.scan.cache.Caches;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.sql.plan.PlainSelect;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Remembers which statements a mirror can answer. One is planned in the background when it comes a second time. */
public final class Shapes {
    private static final int MAX_SHAPES = 2_048;
    private static final long PLAN_MILLIS = 10_000;

    /** A statement that had no shape is looked at again after this long, since its table may have changed. */
    private static final long RETRY_MILLIS = 10_000;

    /** Finds a statement's plan with nothing pushed down. It blocks. */
    public interface Planner {
        Optional<PlainSelect> plan(String sql, List<@Nullable Object> params, Deadline deadline);
    }

    private record Known(@Nullable Shape shape, Deadline retry) {}

    private final Cluster cluster;
    private final Planner planner;
    private final Executor threads;
    private final Cache<String, Known> known = Caches.ofCount(MAX_SHAPES);
    private final Semaphore places = new Semaphore(8);

    public Shapes(Cluster cluster, Planner planner, Executor threads) {
        this.cluster = cluster;
        this.planner = planner;
        this.threads = threads;
    }

    /** The shape of just this text, if it has one under the current definitions. */
    public @Nullable Shape find(String sql) {
        Known found = known.getIfPresent(sql);
        Shape shape = found == null ? null : found.shape();
        if (shape == null) {
            return null;
        }
        TablePlacement now = cluster.state().tables().get(shape.table().id());
        if (now != null && now.definition().revision() == shape.table().revision()) {
            return shape;
        }
        known.invalidate(sql);
        return null;
    }

    /** Notes a statement that {@link #find} has no shape for. */
    public void consider(Literals statement) {
        Known found = known.getIfPresent(statement.sql());
        if (found == null) {
            known.put(statement.sql(), new Known(null, Deadline.afterMillis(0)));
        } else if (found.shape() == null && found.retry().hasPassed() && places.tryAcquire()) {
            Known none = new Known(null, Deadline.afterMillis(RETRY_MILLIS));
            known.put(statement.sql(), none);
            threads.execute(() -> {
                try {
                    planner.plan(statement.sql(), statement.params(), Deadline.afterMillis(PLAN_MILLIS))
                            .flatMap(Shape::of)
                            .ifPresent(shape -> known.put(statement.sql(), new Known(shape, none.retry())));
                } finally {
                    places.release();
                }
            });
        }
    }
}
