package io.tidewater.reads.statement;

import com.github.benmanes.caffeine.cache.Cache;
import io.tidewater.core.Deadline;
import io.tidewater.scan.cache.Caches;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.task.Threads;
import io.tidewater.sql.plan.Literals;
import io.tidewater.sql.plan.PlainSelect;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Remembers which statements a mirror can answer. Those that come while one is being planned wait for that. */
public final class Shapes {
    private static final int MAX_SHAPES = 2_048;
    private static final long PLAN_MILLIS = 2_000;

    /** A statement that had no shape is looked at again after this long, since its table may have changed. */
    private static final long RETRY_MILLIS = 10_000;

    /** Finds a statement's plan with nothing pushed down. It blocks. */
    public interface Planner {
        Optional<PlainSelect> plan(String sql, List<@Nullable Object> params, Deadline deadline);
    }

    /** In a larger cluster, the general path costs more than planning a statement in vain does. */
    private static final int PATIENT_NODES = 8;

    private static final CompletableFuture<Optional<Shape>> NONE = CompletableFuture.completedFuture(Optional.empty());

    private record Known(CompletableFuture<Optional<Shape>> shape, Deadline retry) {
        int weight() {
            return shape.getNow(Optional.empty()).map(Shape::weight).orElse(1);
        }
    }

    private final Cluster cluster;
    private final Planner planner;
    private final Threads threads;
    private final Cache<String, Known> known = Caches.ofCount(MAX_SHAPES, Known::weight);
    private final Semaphore places = new Semaphore(8);

    public Shapes(Cluster cluster, Planner planner, Threads threads) {
        this.cluster = cluster;
        this.planner = planner;
        this.threads = threads;
    }

    /** The shape of just this text, if it has one under the current definitions. */
    public @Nullable Shape find(String sql) {
        Known found = known.getIfPresent(sql);
        Shape shape =
                found == null ? null : found.shape().getNow(Optional.empty()).orElse(null);
        if (shape == null) {
            return null;
        }
        TablePlacement now = cluster.state().findLiveTable(shape.table().id()).orElse(null);
        if (now != null && now.definition().revision() == shape.table().revision()) {
            return shape;
        }
        known.invalidate(sql);
        return null;
    }

    /** For a statement that {@link #find} has no shape for. It completes once that may have changed. */
    public CompletableFuture<?> consider(Literals statement) {
        Known found = known.getIfPresent(statement.sql());
        if (found == null && cluster.state().members().size() <= PATIENT_NODES) {
            known.asMap().putIfAbsent(statement.sql(), new Known(NONE, Deadline.afterMillis(0)));
            return NONE;
        }
        if (found != null && !found.retry().hasPassed()) {
            return found.shape();
        }
        if (!places.tryAcquire()) {
            return NONE;
        }
        CompletableFuture<Optional<Shape>> shape = new CompletableFuture<>();
        Known planning = new Known(shape, Deadline.afterMillis(RETRY_MILLIS));
        known.put(statement.sql(), planning);
        Deadline deadline = Deadline.afterMillis(PLAN_MILLIS);
        threads.supply(() -> planner.plan(statement.sql(), statement.params(), deadline)
                        .flatMap(Shape::of))
                .whenComplete((planned, failure) -> {
                    places.release();
                    Optional<Shape> result = failure == null ? planned : Optional.empty();
                    // The cache weighs an entry only when it is put there.
                    known.asMap()
                            .replace(
                                    statement.sql(),
                                    planning,
                                    new Known(CompletableFuture.completedFuture(result), planning.retry()));
                    shape.complete(result);
                });
        return shape;
    }
}
