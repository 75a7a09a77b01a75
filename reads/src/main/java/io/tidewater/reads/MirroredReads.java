package io.tidewater.reads;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.reads.mirror.Found;
import io.tidewater.reads.mirror.MirrorService;
import io.tidewater.reads.mirror.Sources;
import io.tidewater.reads.statement.Shape;
import io.tidewater.reads.statement.Shapes;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.ShortReads;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import io.tidewater.sql.plan.Literals;
import io.tidewater.sql.run.Coordinator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Answers lookups and reads of views from mirrors. Whatever is unusual, every error but overload included, is left to the general path. */
public final class MirroredReads implements ShortReads, AutoCloseable {
    private static final int MAX_SQL_CHARS = 16 << 10;

    private static final CompletableFuture<Optional<QueryPage>> DECLINED =
            CompletableFuture.completedFuture(Optional.empty());

    private final Cluster cluster;
    private final Coordinator coordinator;
    private final Threads planners = Threads.platform("short-plan", 1);
    private final Threads finishers;

    /** The bytes of rows that may wait for those threads, or be on them. More than a few go there, since all mirrors share one. */
    private final Semaphore finishing;

    private final Engine engine;
    private final Shapes shapes;
    private final MirrorService mirrors;
    private final LongAdder answered;
    private final LongAdder declined;
    private final LongAdder refusals;
    private final AtomicInteger open = new AtomicInteger();

    public MirroredReads(Sources sources, Coordinator coordinator, Engine engine) {
        this.engine = engine;
        this.cluster = sources.cluster();
        this.coordinator = coordinator;
        this.finishers = Threads.platform("short-finish", sources.node().cores());
        this.finishing =
                new Semaphore(Math.clamp(sources.node().bytesFor(MemoryShare.MIRRORS) / 4, 1, Integer.MAX_VALUE));
        this.shapes = new Shapes(cluster, coordinator::planPlainly, planners);
        this.mirrors = new MirrorService(sources);
        Metrics metrics = sources.node().metrics();
        answered = metrics.counter("short_reads_total", "Statements that were answered from a mirror");
        declined = metrics.counter(
                "short_reads_declined_total", "Statements of a mirror's shape that took the general path");
        refusals = metrics.counter("short_reads_refused_total", "Reads refused because too many waited for mirrors");
    }

    @Override
    public CompletableFuture<Optional<QueryPage>> answer(QueryRequest request, Access access) {
        if (!request.readsFreshly() || !isShortSelect(request.sql())) {
            return DECLINED;
        }
        Shape shape = shapes.find(request.sql());
        if (shape != null) {
            return answer(shape, request.params(), request, access);
        }
        Literals statement = Literals.extract(request.sql(), request.params());
        return Optional.ofNullable(shapes.find(statement.sql()))
                .map(known -> answer(known, statement.params(), request, access))
                .orElseGet(() -> shapes.consider(statement).thenCompose(_ -> {
                    Shape planned = shapes.find(statement.sql());
                    return planned == null ? DECLINED : answer(planned, statement.params(), request, access);
                }));
    }

    private CompletableFuture<Optional<QueryPage>> answer(
            Shape shape, List<@Nullable Object> params, QueryRequest request, Access access) {
        if (open.get() >= MirrorService.MAX_OPEN_READS) {
            refusals.increment();
            return CompletableFuture.failedFuture(QueryErrors.overloaded("Too many reads are waiting for mirrors"));
        }
        Shape.Bound bound = access.allows(Access.Right.READ, shape.table()) ? bind(shape, params) : null;
        if (bound == null) {
            return DECLINED;
        }
        Read read = new Read(request, access, shape.table(), bound);
        open.incrementAndGet();
        mirrors.find(bound.wanted(), request.timeoutMillis(), read);
        return read.answer;
    }

    @Override
    public void close() {
        planners.close();
        finishers.close();
        mirrors.close();
    }

    private static Shape.@Nullable Bound bind(Shape shape, List<@Nullable Object> params) {
        try {
            return shape.bind(params);
        } catch (TidewaterException _) {
            return null;
        }
    }

    private static boolean isShortSelect(String sql) {
        return sql.length() <= MAX_SQL_CHARS && sql.stripLeading().regionMatches(true, 0, "select", 0, 6);
    }

    private final class Read implements Found.Listener {
        final CompletableFuture<Optional<QueryPage>> answer = new CompletableFuture<>();
        private final QueryRequest request;
        private final Access access;
        private final TableDefinition table;
        private final Shape.Bound bound;
        private final long beganNanos = System.nanoTime();

        Read(QueryRequest request, Access access, TableDefinition table, Shape.Bound bound) {
            this.request = request;
            this.access = access;
            this.table = table;
            this.bound = bound;
        }

        @Override
        public void accept(@Nullable Found found) {
            open.decrementAndGet();
            if (found == null || !found.cut().cuts().getFirst().provesAll(request.after())) {
                decline();
                return;
            }
            int bytes = Math.max(Found.FEW_BYTES, found.sizeBytes());
            if (bytes == Found.FEW_BYTES && !bound.needsEngine()) {
                finish(found);
            } else if (finishing.tryAcquire(bytes)) {
                finishers.execute(() -> {
                    try {
                        finish(found);
                    } finally {
                        finishing.release(bytes);
                    }
                });
            } else {
                decline();
            }
        }

        private void finish(Found found) {
            try {
                QueryPage page = bound.finish(found, engine, request.timeoutMillis());
                if (page == null) {
                    mirrors.missed(bound.wanted().topic(), bound.since());
                    decline();
                    return;
                }
                long rows = 0;
                for (ColumnBatch batch : page.batches()) {
                    rows += batch.rowCount();
                }
                answered.increment();
                coordinator.noteAnswered(request.sql(), access, table, beganNanos, rows);
                answer.complete(Optional.of(page));
            } catch (TidewaterException _) {
                decline();
            } catch (RuntimeException e) {
                answer.completeExceptionally(e);
            }
        }

        private void decline() {
            declined.increment();
            answer.complete(Optional.empty());
        }
    }
}
