package io.tidewater.reads;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.KeyOwners;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.reads.mirror.LookupResult;
import io.tidewater.reads.mirror.MirrorDependencies;
import io.tidewater.reads.mirror.MirrorService;
import io.tidewater.reads.statement.MirrorStatement;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.Metrics;
import io.tidewater.sql.plan.Arguments;
import io.tidewater.sql.run.CachedPlan;
import io.tidewater.sql.run.Finishers;
import io.tidewater.sql.run.ShortReadPath;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Answers lookups and reads of views from mirrors. It declines whatever is unusual, and fails only with OVERLOADED. */
public final class MirroredReads implements ShortReadPath, AutoCloseable {
    private static final long READ_BYTES = 1 << 10;

    /** Memory is claimed for this many open reads at a time, so that most take no lock. */
    private static final int CLAIMED_READS = 256;

    private final Finishers finishers;
    private final MirrorService mirrors;
    private final Catalog catalog;
    private final Counters counters;
    private final AtomicInteger open = new AtomicInteger();
    private final HeapBudget.Claim memory;

    public MirroredReads(MirrorDependencies sources, Finishers finishers) {
        this.finishers = finishers;
        this.memory = sources.node()
                .memory()
                .newCrowdBudget(sources.node().bytesFor(MemoryShare.READS_AT_MIRRORS))
                .newClaim();
        this.mirrors = new MirrorService(sources);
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
                    @Override
                    public @Nullable CompletableFuture<Optional<Answer>> run(
                            List<@Nullable Object> params, Arguments arguments, Object caller, int timeoutMillis) {
                        return MirroredReads.this.run(shape, params, arguments, timeoutMillis);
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
            MirrorStatement shape, List<@Nullable Object> params, Arguments arguments, int timeoutMillis) {
        int count = open.get() + 1;
        if (count > MirrorService.MAX_OPEN_READS || (count % CLAIMED_READS == 0 && !claimFor(count))) {
            return CompletableFuture.failedFuture(QueryErrors.overloaded("Too many reads are waiting for mirrors"));
        }
        MirrorStatement.Bound bound = shape.bind(params, arguments, catalog);
        if (bound == null) {
            return null;
        }
        Read read = new Read(bound, timeoutMillis);
        open.incrementAndGet();
        mirrors.find(bound.wanted(), timeoutMillis, read);
        return read.answer;
    }

    private boolean claimFor(int reads) {
        try {
            memory.resize(reads * READ_BYTES);
            return true;
        } catch (TidewaterException _) {
            return false;
        }
    }

    private final class Read implements LookupResult.Listener {
        final CompletableFuture<Optional<Answer>> answer = new CompletableFuture<>();

        private final MirrorStatement.Bound bound;
        private final int timeoutMillis;

        Read(MirrorStatement.Bound bound, int timeoutMillis) {
            this.bound = bound;
            this.timeoutMillis = timeoutMillis;
        }

        @Override
        public void accept(@Nullable LookupResult found) {
            int count = open.decrementAndGet();
            if (count % CLAIMED_READS == CLAIMED_READS / 2) {
                claimFor(count - CLAIMED_READS / 2);
            }
            if (found == null) {
                answer.complete(Optional.empty());
                return;
            }
            if (found.sizeBytes() <= LookupResult.FEW_BYTES && !bound.needsEngine()) {
                finish(found);
            } else if (!finishers.tryExecute(found.sizeBytes(), () -> finish(found))) {
                answer.complete(Optional.empty());
            }
        }

        private void finish(LookupResult found) {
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
