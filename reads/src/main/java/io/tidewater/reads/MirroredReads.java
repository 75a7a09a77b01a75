package io.tidewater.reads;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.KeyOwners;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.reads.mirror.LookupResult;
import io.tidewater.reads.mirror.MirrorDependencies;
import io.tidewater.reads.mirror.MirrorService;
import io.tidewater.reads.statement.MirrorStatement;
import io.tidewater.scan.ReadAdmission;
import io.tidewater.scan.ReadQueue;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.node.Metrics;
import io.tidewater.sql.plan.Arguments;
import io.tidewater.sql.run.CachedPlan;
import io.tidewater.sql.run.Finishers;
import io.tidewater.sql.run.ShortReadPath;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers lookups and reads of views from mirrors. It declines whatever is unusual, and fails only with OVERLOADED. */
public final class MirroredReads implements ShortReadPath, AutoCloseable {
    /** A round costs as much for one read as for so many. */
    private static final ReadQueue.Limits LIMITS = new ReadQueue.Limits(64, ReadAdmission.MAX_READS);

    private final ReadAdmission admission;
    private final Finishers finishers;
    private final MirrorService mirrors;
    private final Catalog catalog;
    private final Counters counters;

    public MirroredReads(MirrorDependencies sources, ReadAdmission admission, Finishers finishers) {
        this.finishers = finishers;
        this.admission = admission;
        this.mirrors = new MirrorService(sources, admission::areBatchesSlow);
        this.catalog = sources.readers().catalog();
        Metrics metrics = sources.node().metrics();
        this.counters = new Counters(
                metrics.counter("short_reads_total", "Statements that were answered from a mirror"),
                metrics.counter(
                        "short_reads_declined_total", "Statements of a mirror's shape that took the general path"),
                metrics.counter("short_reads_refused_total", "Reads refused because too many waited for mirrors"));
    }

    /** A statement in parentheses is never mirrored, by which tests and the fault checker reach the general path. */
    @Override
    public Optional<Prepared> prepare(String sql, CachedPlan plan) {
        return plan.plain()
                .filter(_ -> sql.stripLeading().regionMatches(true, 0, "select", 0, 6))
                .flatMap(MirrorStatement::of)
                .map(shape -> new Prepared() {
                    private final ReadQueue queue =
                            admission.queue(shape.subject(), "reads of this table or view", LIMITS);

                    @Override
                    public @Nullable CompletableFuture<Optional<Answer>> run(
                            List<@Nullable Object> params, Arguments arguments, Object caller, int timeoutMillis) {
                        return MirroredReads.this.run(
                                shape.bind(params, arguments, catalog), queue, caller, timeoutMillis);
                    }

                    @Override
                    public KeyOwners owners(List<@Nullable Object> params, Arguments arguments) {
                        MirrorStatement.Bound bound = shape.bind(params, arguments, catalog);
                        return bound == null || bound.wanted().keys().length > 1
                                ? KeyOwners.NONE
                                : KeyOwners.of(
                                        bound.wanted().keys()[0],
                                        params,
                                        mirrors.ownerAddresses(bound.wanted().encodedSubject()));
                    }
                });
    }

    @Override
    public Counters counters() {
        return counters;
    }

    @Override
    public void close() {

        mirrors.close();
    }

    private @Nullable CompletableFuture<Optional<Answer>> run(
            MirrorStatement.@Nullable Bound bound, ReadQueue queue, Object caller, int timeoutMillis) {
        if (bound == null) {
            return null;
        }
        // A round answers all its reads at once, so refusing one that already waits would save nothing.
        Read read =
                new Read(bound, queue.enter(caller, ReadAdmission.READ_BYTES, timeoutMillis / 2, null), timeoutMillis);
        mirrors.find(bound.wanted(), timeoutMillis, read, read::refuse);
        return read.answer;
    }

    private final class Read implements LookupResult.Listener {
        final CompletableFuture<Optional<Answer>> answer = new CompletableFuture<>() {
            @Override
            public boolean cancel(boolean mayInterrupt) {
                pass.serve();
                return super.cancel(mayInterrupt);
            }
        };

        private final MirrorStatement.Bound bound;
        private final ReadQueue.Pass pass;
        private final int timeoutMillis;

        Read(MirrorStatement.Bound bound, ReadQueue.Pass pass, int timeoutMillis) {
            this.pass = pass;
            this.bound = bound;
            this.timeoutMillis = timeoutMillis;
        }

        @Override
        public boolean isWaiting() {
            return !answer.isDone();
        }

        @Override
        public void accept(@Nullable LookupResult found) {
            if (found == null || !isWaiting()) {
                pass.leave();
                answer.complete(Optional.empty());
                return;
            }
            if (found.sizeBytes() <= LookupResult.FEW_BYTES && !bound.needsEngine()) {
                finish(found);
            } else if (!finishers.tryExecute(found.sizeBytes(), () -> finish(found))) {
                pass.leave();
                answer.complete(Optional.empty());
            }
        }

        void refuse() {
            answer.completeExceptionally(pass.expire());
        }

        private void finish(LookupResult found) {
            pass.serve();
            try {
                QueryPage page = bound.finish(found, finishers, timeoutMillis);
                if (page == null) {
                    mirrors.missed(bound.wanted().encodedSubject(), bound.since());
                }
                answer.complete(page == null ? Optional.empty() : Optional.of(new Answer(page, null)));
            } catch (TidewaterException _) {
                answer.complete(Optional.empty());
            } catch (RuntimeException e) {
                answer.completeExceptionally(e);
            }
        }
    }
}
