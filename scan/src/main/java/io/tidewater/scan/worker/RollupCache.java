package io.tidewater.scan.worker;

import com.github.benmanes.caffeine.cache.Cache;
import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.rollup.Rollup;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.scan.RowMask;
import io.tidewater.scan.cache.Caches;
import io.tidewater.scan.task.RollupCacheKey;
import io.tidewater.scan.task.RollupCacheKey.Answer;
import io.tidewater.scan.task.RollupCacheKey.Shape;
import io.tidewater.scan.task.ScanProtocol.StoredFile;
import io.tidewater.scan.task.ScanSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A worker's small rollups of files or their parts, and of the hot ranges that each task had to read. Every cut that
 * was asked for lies between two such pieces, so they serve any coordinator's next query. Any thread may call.
 */
final class RollupCache {
    /** Each query adds one, and each coordinator needs all since its own last query. That may be seconds ago, among many. */
    private static final int MAX_HOT_PIECES = 256;

    /** It outlasts a batch. Otherwise slow answers would make the next ones slower still. */
    private static final Duration MAX_HOT_IDLE = Duration.ofSeconds(12);

    /** A task whose reader is slow, or whose groups are too many to keep, holds up an equal one no longer than this. */
    private static final long MAX_TURN_WAIT_MILLIS = 5_000;

    private record InFile(Shape shape, StoredFile file, RowMask.@Nullable Effect masked) {}

    private final Cache<InFile, Answer> ofFiles;

    /** The newest come first. Those of tasks that ran at once may overlap. */
    private final Cache<Shape, List<Answer>> ofHotTier;

    /** Those that tasks are working out now. Guarded by itself. */
    private final Set<InFile> claimed = new HashSet<>();

    private final long maxBytesOfShape;

    RollupCache(long maxBytes) {
        maxBytesOfShape = maxBytes / 8;
        ofFiles = Caches.ofBytes(
                maxBytes / 2,
                Duration.ofMinutes(5),
                (key, answer) -> key.shape().weightBytes() + answer.weightBytes());
        ofHotTier = Caches.ofBytes(
                maxBytes / 2,
                MAX_HOT_IDLE,
                (shape, pieces) -> shape.weightBytes()
                        + pieces.stream().mapToInt(Answer::weightBytes).sum());
    }

    private List<Answer> newest(List<Answer> pieces) {
        int count = 1;
        for (long bytes = pieces.getFirst().weightBytes(); count < Math.min(pieces.size(), MAX_HOT_PIECES); count++) {
            bytes += pieces.get(count).weightBytes();
            if (bytes > maxBytesOfShape) {
                break;
            }
        }
        return List.copyOf(pieces.subList(0, count));
    }

    Use useFor(ScanSpec job, Rollup rollup, Consumer<ColumnBatch> out) {
        return new Use(RollupCacheKey.of(job, rollup), out);
    }

    /** One task's use of what is kept. */
    final class Use {
        private final RollupCacheKey question;
        private final Consumer<ColumnBatch> out;

        private Use(RollupCacheKey question, Consumer<ColumnBatch> out) {
            this.question = question;
            this.out = out;
        }

        /** Sends the rollup of a part of {@code wanted}, perhaps an empty one, and returns the rest. */
        PositionRanges sendHot(PositionRanges wanted) {
            PositionRanges rest = wanted;
            List<ColumnBatch> found = new ArrayList<>();
            for (Answer piece :
                    Objects.requireNonNullElse(ofHotTier.getIfPresent(question.shape()), List.<Answer>of())) {
                if (question.isServedBy(piece) && piece.isPartOf(rest)) {
                    found.addAll(question.rowsFrom(piece));
                    rest = rest.minus(piece.ranges());
                }
            }
            // A coordinator remembers its answer only if all nodes together send few rows.
            (found.size() > 1 ? question.shape().rollup().merge(found) : found).forEach(out);
            return rest;
        }

        /** Sends and keeps the filter's groups if they are few. It must have been given just the rows of these ranges. */
        void keepHot(PositionRanges ranges, RowFilter filter) {
            filter.takeFewGroups().ifPresent(rows -> {
                rows.forEach(out);
                ofHotTier
                        .asMap()
                        .merge(
                                question.shape(),
                                List.of(new Answer(question.lower(), ranges, rows)),
                                (older, added) -> newest(Stream.concat(added.stream(), older.stream())
                                        .toList()));
            });
        }

        /**
         * Does the work once no other task is rolling up any of these files in the same way, so that it can use what that one
         * keeps. Otherwise a small node that gets a question faster than it reads a new file would never finish the first.
         */
        <T> T inTurn(List<StoredFile> files, Deadline deadline, Supplier<T> work) {
            List<InFile> wanted = files.stream()
                    .map(file -> new InFile(question.shape(), file, null))
                    .toList();
            List<InFile> mine = claim(wanted, deadline.atMostMillis(MAX_TURN_WAIT_MILLIS));
            try {
                return work.get();
            } finally {
                synchronized (claimed) {
                    mine.forEach(claimed::remove);
                    claimed.notifyAll();
                }
            }
        }

        private List<InFile> claim(List<InFile> wanted, Deadline patience) {
            synchronized (claimed) {
                try {
                    while (!patience.hasPassed() && wanted.stream().anyMatch(claimed::contains)) {
                        TimeUnit.MILLISECONDS.timedWait(claimed, patience.remainingMillis());
                    }
                } catch (InterruptedException e) {
                    Thread.currentThread().interrupt();
                }
                return wanted.stream().filter(claimed::add).toList();
            }
        }

        /** Returns whether the rollup of all wanted rows of the file was at hand, and has been sent. */
        boolean sendFile(StoredFile file, RowMask.@Nullable Effect masked) {
            Answer kept = ofFiles.getIfPresent(new InFile(question.shape(), file, masked));
            if (kept == null || !question.isServedBy(kept)) {
                return false;
            }
            question.rowsFrom(kept).forEach(out);
            return true;
        }

        /** Like {@link #keepHot}, for all wanted rows of a file. */
        void keepFile(StoredFile file, RowMask.@Nullable Effect masked, RowFilter filter) {
            filter.takeFewGroups().ifPresent(rows -> {
                rows.forEach(out);
                ofFiles.put(
                        new InFile(question.shape(), file, masked),
                        new Answer(question.lower(), PositionRanges.EMPTY, rows));
            });
        }
    }
}
