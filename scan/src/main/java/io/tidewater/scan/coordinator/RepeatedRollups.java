package io.tidewater.scan.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import io.tidewater.columns.rollup.Rollup;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.ScanStatistics;
import io.tidewater.scan.Scans;
import io.tidewater.scan.cache.Caches;
import io.tidewater.scan.task.RollupCacheKey;
import io.tidewater.scan.task.RollupCacheKey.Answer;
import io.tidewater.scan.task.RollupCacheKey.Shape;
import io.tidewater.scan.task.ScanSpec;
import io.tidewater.spi.cluster.Cluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, on the coordinator, each small rollup of all rows up to a cut. When it is asked again at a later cut, only the rows
 * between the two are scanned. Those are usually still hot, so sealing and compaction cost a repeated query nothing.
 */
public final class RepeatedRollups implements Scans {
    private static final int MAX_PARTIAL_ROWS = 1 << 14;
    private static final int MAX_GROUPS = 1 << 11;

    /**
     * After longer, most new rows have left the hot tier, and the workers' rollups of whole files are the cheaper way. It outlasts a batch,
     * so that slow answers do not make the next ones read the whole backlog. A read that fails does not renew it.
     */
    private static final Duration MAX_AGE = Duration.ofSeconds(12);

    private static final long SURVIVAL_MILLIS = 2_000;

    /** Completes if the leaders still have every row up to a token's positions. */
    public interface Survival {
        CompletableFuture<Void> confirm(Token token, Deadline deadline);
    }

    private record Kept(Answer answer, long atMillis) {}

    private final Scans scans;
    private final Survival survival;
    private final Cluster cluster;
    private final LongSupplier clockMillis;
    private final Cache<Shape, Kept> answers;

    public RepeatedRollups(Scans scans, Cluster cluster, Survival survival, long maxBytes, LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
        this.survival = survival;
        this.scans = scans;
        this.cluster = cluster;
        this.answers = Caches.ofBytes(
                maxBytes,
                MAX_AGE,
                (shape, kept) -> shape.weightBytes() + kept.answer().weightBytes());
    }

    @Override
    public Result scan(ScanRequest request, Deadline deadline) {
        Rollup rollup = request.fragment() == null ? null : request.fragment().rollup();
        if (rollup == null || request.only() != null || request.mask() != null || request.keys() != null) {
            return scans.scan(request, deadline);
        }
        Cut cut = request.cut();
        RollupCacheKey question = RollupCacheKey.of(
                ScanSpec.of(cluster.state().table(cut.tableId()).definition(), request), rollup);
        PositionRanges all = PositionRanges.upTo(cut.positions());
        Answer earlier = earlier(question);
        if (earlier == null || !deadline.await(isPartOf(earlier, cut.tableId(), all, deadline))) {
            return new Remembered(question, all, List.of(), scans.scan(request, deadline));
        }
        ScanRequest rest = new ScanRequest(
                cut, all.minus(earlier.ranges()), request.columns(), request.filters(), request.fragment());
        return new Remembered(question, all, question.rowsFrom(earlier), scans.scan(rest, deadline));
    }

    /** In a large cluster some leader changes every few seconds, and to ask the new one costs far less than to scan again. */
    CompletableFuture<Boolean> isPartOf(Answer earlier, long tableId, PositionRanges all, Deadline deadline) {
        if (!all.encloses(earlier.ranges())) {
            return CompletableFuture.completedFuture(false);
        }
        PositionRanges doubted = earlier.endingInEarlierEpochsThan(all);
        if (doubted.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        List<Token.Mark> ends = IntStream.range(0, doubted.size())
                .mapToObj(range -> new Token.Mark(tableId, doubted.partition(range), doubted.through(range)))
                .toList();
        Deadline limit = deadline.atMostMillis(Math.min(SURVIVAL_MILLIS, deadline.remainingMillis() / 4));
        Token token =
                new Token(ends, List.of()).inHistory(cluster.state().history().id());
        return CompletableFuture.completedFuture(token)
                .thenCompose(_ -> survival.confirm(token, limit))
                .handle((_, failure) -> failure == null)
                .completeOnTimeout(false, limit.remainingMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public Scans withExpiredRows() {
        return scans.withExpiredRows();
    }

    @Nullable
    Answer earlier(RollupCacheKey question) {
        Kept kept = answers.getIfPresent(question.shape());
        return kept != null
                        && clockMillis.getAsLong() - kept.atMillis() < MAX_AGE.toMillis()
                        && question.isServedBy(kept.answer())
                ? kept.answer()
                : null;
    }

    /** Keeps the partial rows of all rows up to a cut if they are few, and returns them, merged if it can. */
    List<ColumnBatch> remember(RollupCacheKey question, PositionRanges ranges, List<ColumnBatch> partials) {
        List<ColumnBatch> merged =
                rowsIn(partials) <= MAX_PARTIAL_ROWS ? question.shape().rollup().merge(partials) : null;
        if (merged != null && rowsIn(merged) <= MAX_GROUPS) {
            answers.put(
                    question.shape(), new Kept(new Answer(question.lower(), ranges, merged), clockMillis.getAsLong()));
        } else {
            answers.invalidate(question.shape());
        }
        return merged == null ? partials : merged;
    }

    /** Whether rows that {@link #remember} returned are sure to have the columns of the rollup's own results. */
    static boolean areMerged(List<ColumnBatch> rows) {
        return rowsIn(rows) <= MAX_PARTIAL_ROWS;
    }

    private static long rowsIn(List<ColumnBatch> batches) {
        return batches.stream().mapToLong(ColumnBatch::rowCount).sum();
    }

    /** Gives the known rows and then the scan's, and keeps their merge if the scan ends well. */
    private final class Remembered implements Result {
        private final RollupCacheKey question;
        private final PositionRanges ranges;
        private final Iterator<ColumnBatch> known;
        private final Result rest;
        private final List<ColumnBatch> given = new ArrayList<>();
        private long givenRows;

        Remembered(RollupCacheKey question, PositionRanges ranges, List<ColumnBatch> known, Result rest) {
            this.question = question;
            this.ranges = ranges;
            this.known = known.iterator();
            this.rest = rest;
        }

        @Override
        public @Nullable ColumnBatch next() {
            ColumnBatch batch = known.hasNext() ? known.next() : rest.next();
            if (batch == null) {
                remember(question, ranges, given);
            } else if (givenRows <= MAX_PARTIAL_ROWS) {
                // One batch too many is kept, which shows that they are too many.
                given.add(batch);
                givenRows += batch.rowCount();
            }
            return batch;
        }

        @Override
        public List<ResultColumn> columns() {
            return rest.columns();
        }

        @Override
        public ScanStatistics statistics() {
            return rest.statistics();
        }

        @Override
        public void whenFetching(Runnable action) {
            rest.whenFetching(action);
        }

        @Override
        public void close() {
            rest.close();
        }
    }
}
