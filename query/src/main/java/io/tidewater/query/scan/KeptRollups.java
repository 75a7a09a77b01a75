package io.tidewater.query.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.query.engine.Input;
import io.tidewater.query.filter.RowFilter;
import io.tidewater.query.rollup.Rollup;
import io.tidewater.spi.lake.ColumnFilter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Small rollups of rows that cannot change: of whole files, and of replicated ranges. A dashboard that repeats its query
 * then reads each row once in each tier. Any thread may call.
 */
final class KeptRollups {
    private static final int ENTRY_BYTES = 1 << 10;
    private static final int RANGE_BYTES = 24;

    /** Each query adds its partial rows to those of the hot tier, so they are given up at this many. */
    private static final int MAX_HOT_ROWS = 1 << 13;

    /** All that decides a rollup's rows, but for the lower limit on the key with index {@code sliding}, if not -1. */
    private record Shape(
            long tableId,
            Rollup rollup,
            List<Column> filtered,
            List<ColumnFilter> filters,
            Input.@Nullable Floor floor,
            int sliding) {}

    private record InFile(Shape shape, String fileKey) {}

    /** @param ranges empty for a file */
    private record Kept(long lower, PositionRanges ranges, List<ColumnBatch> rows) {
        int weightBytes() {
            return ENTRY_BYTES
                    + RANGE_BYTES * ranges.size()
                    + rows.stream().mapToInt(ColumnBatch::sizeBytes).sum();
        }
    }

    private final Cache<InFile, Kept> ofFiles;
    private final Cache<Shape, Kept> ofHotTier;

    KeptRollups(long maxBytes) {
        ofFiles = newCache(maxBytes / 2, Duration.ofMinutes(5));
        ofHotTier = newCache(maxBytes / 2, Duration.ofSeconds(5));
    }

    private static <K> Cache<K, Kept> newCache(long maxBytes, Duration idle) {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .expireAfterAccess(idle)
                .maximumWeight(maxBytes)
                .<K, Kept>weigher((_, kept) -> kept.weightBytes())
                .build();
    }

    /**
     * A lower limit at the edge of a key's bucket keeps or drops whole groups. So a rollup made under one such limit also
     * serves every higher one, which is how a window over the last minutes moves.
     */
    Use useFor(Job job, Rollup rollup, Consumer<ColumnBatch> out) {
        List<ColumnFilter> filters = new ArrayList<>(job.filters());
        for (int index = 0; index < filters.size(); index++) {
            ColumnFilter filter = filters.get(index);
            for (int key = 0; key < rollup.keys().size(); key++) {
                Rollup.Key by = rollup.keys().get(key);
                if (by.column().fieldId() == filter.fieldId()
                        && filter.lower() instanceof Long lower
                        && lower % by.step() == 0) {
                    filters.set(index, new ColumnFilter(filter.fieldId(), null, filter.upper(), filter.anyOf()));
                    Shape shape = new Shape(job.tableId(), rollup, job.filtered(), filters, job.floor(), key);
                    return new Use(shape, lower, out);
                }
            }
        }
        return new Use(new Shape(job.tableId(), rollup, job.filtered(), filters, job.floor(), -1), 0, out);
    }

    /** One task's use of what is kept. */
    final class Use {
        private final Shape shape;
        private final long lower;
        private final Consumer<ColumnBatch> out;
        private Kept hot;

        private Use(Shape shape, long lower, Consumer<ColumnBatch> out) {
            this.shape = shape;
            this.lower = lower;
            this.out = out;
            hot = new Kept(lower, PositionRanges.EMPTY, List.of());
        }

        /** Sends the rollup of a part of {@code wanted}, perhaps an empty one, and returns the rest. */
        PositionRanges sendHot(PositionRanges wanted) {
            Kept kept = ofHotTier.getIfPresent(shape);
            if (kept != null
                    && kept.lower() <= lower
                    && kept.ranges().minus(wanted).isEmpty()) {
                hot = new Kept(lower, kept.ranges(), withinLimit(kept.rows()));
                hot.rows().forEach(out);
            }
            return wanted.minus(hot.ranges());
        }

        /** Sends and keeps the filter's groups if they are few. It must have been given just the rows of these ranges. */
        void keepHot(PositionRanges ranges, RowFilter filter) {
            filter.takeFewGroups().ifPresent(added -> {
                added.forEach(out);
                List<ColumnBatch> rows = new ArrayList<>(hot.rows());
                rows.addAll(added);
                if (rows.stream().mapToInt(ColumnBatch::rowCount).sum() > MAX_HOT_ROWS) {
                    ofHotTier.invalidate(shape);
                } else {
                    ofHotTier.put(shape, new Kept(lower, hot.ranges().plus(ranges), rows));
                }
            });
        }

        /** Returns whether the whole file's rollup was at hand, and has been sent. */
        boolean sendFile(String key) {
            Kept kept = ofFiles.getIfPresent(new InFile(shape, key));
            if (kept == null || kept.lower() > lower) {
                return false;
            }
            (kept.lower() == lower ? kept.rows() : withinLimit(kept.rows())).forEach(out);
            return true;
        }

        /** Like {@link #keepHot}, for all rows of a file. */
        void keepFile(String key, RowFilter filter) {
            filter.takeFewGroups().ifPresent(rows -> {
                rows.forEach(out);
                ofFiles.put(new InFile(shape, key), new Kept(lower, PositionRanges.EMPTY, rows));
            });
        }

        /** It also packs many small batches into one. */
        private List<ColumnBatch> withinLimit(List<ColumnBatch> rows) {
            List<Column> columns = shape.rollup().resultColumns();
            List<ColumnFilter> limit = shape.sliding() < 0
                    ? List.of()
                    : List.of(new ColumnFilter(columns.get(shape.sliding()).fieldId(), lower, null, List.of()));
            List<ColumnBatch> within = new ArrayList<>();
            RowFilter filter = new RowFilter(columns, limit, columns, within::add);
            rows.forEach(filter::add);
            filter.flush();
            return within;
        }
    }
}
