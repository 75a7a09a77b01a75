package io.tidewater.scan.worker;

import io.tidewater.columns.parquet.FileSource;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.scan.task.ScanProtocol.StoredFile;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.HotTier;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One table's {@linkplain BacklogCopies copies}. No two hold the same position. Any thread may call. */
final class TableCopies {
    private final HotTier hotTier;
    private final long tableId;
    private final List<Copy> copies = new ArrayList<>();
    private final Map<Integer, Tip> tips = new HashMap<>();
    private volatile PositionRanges copied = PositionRanges.EMPTY;
    private volatile long series = ThreadLocalRandom.current().nextLong();

    /** A partition's last copied row, and the newest epoch that is known to follow from it. */
    private record Tip(long position, int epoch) {}

    private static final class Copy {
        final StoredFile file;
        final PositionRanges ranges;

        /** Its readers, and one for as long as it is listed. */
        int holders = 1;

        Copy(StoredFile file, PositionRanges ranges) {
            this.file = file;
            this.ranges = ranges;
        }

        void release() {
            if (--holders == 0) {
                CopyFolder.delete(Path.of(file.key()));
            }
        }
    }

    TableCopies(HotTier hotTier, long tableId) {
        this.hotTier = hotTier;
        this.tableId = tableId;
    }

    Reading open(PositionRanges wanted) {
        if (copied.isEmpty() || !vouchFor(wanted)) {
            return new Reading(List.of(), PositionRanges.EMPTY, true);
        }
        synchronized (this) {
            PositionRanges ranges = wanted.intersect(copied);
            boolean all = ranges.equals(copied);
            List<Copy> needed = ranges.isEmpty()
                    ? List.of()
                    : copies.stream()
                            .filter(copy ->
                                    all || !copy.ranges.intersect(ranges).isEmpty())
                            .toList();
            needed.forEach(copy -> copy.holders++);
            return new Reading(needed, ranges, all || needed.stream().allMatch(copy -> ranges.encloses(copy.ranges)));
        }
    }

    PositionRanges missingOf(PositionRanges backlog) {
        return vouchFor(backlog) ? backlog.minus(copied) : PositionRanges.EMPTY;
    }

    /** See {@link CopyFolder.Label}. It changes whenever the last copy goes. */
    long series() {
        return series;
    }

    /** Deletes one that does not fit the others, as after a crash that came between a copy's drop and its deletion. */
    synchronized void add(CopyFolder.Saved saved) {
        CopyFolder.Label label = saved.label();
        if (!copies.isEmpty()
                && (label.series() != series
                        || !copied.intersect(label.ranges()).isEmpty())) {
            CopyFolder.delete(saved.path());
            return;
        }
        series = label.series();
        copies.add(new Copy(saved.file(), label.ranges()));
        copied = copied.plus(label.ranges());
        label.lastRows()
                .forEach((partition, last) -> tips.merge(
                        partition,
                        new Tip(last, Position.epoch(last)),
                        (known, added) -> known.position() > added.position() ? known : added));
    }

    /** Raises each position to the end of the copied range that follows it. */
    long[] extend(long[] positions) {
        PositionRanges ranges = copied;
        long[] extended = positions.clone();
        for (int range = 0; range < ranges.size(); range++) {
            int partition = ranges.partition(range);
            if (ranges.after(range) <= extended[partition]) {
                extended[partition] = Math.max(extended[partition], ranges.through(range));
            }
        }
        return extended;
    }

    synchronized long sizeBytes() {
        return copies.stream().mapToLong(copy -> copy.file.sizeBytes()).sum();
    }

    void dropWithin(long[] positions) {
        drop(copy -> copy.ranges.liesWithin(positions));
    }

    void dropOutside(PositionRanges wanted) {
        drop(copy -> copy.ranges.intersect(wanted).isEmpty());
    }

    void dropAll() {
        drop(_ -> true);
    }

    private synchronized void drop(Predicate<Copy> unwanted) {
        for (Copy copy : copies.stream().filter(unwanted).toList()) {
            copies.remove(copy);
            copied = copied.minus(copy.ranges);
            copy.release();
        }
        if (copies.isEmpty()) {
            series = ThreadLocalRandom.current().nextLong();
            tips.clear();
        }
    }

    /**
     * When more disks are lost than a quorum can bear, a new epoch may start below rows that were replicated, and its ranges
     * then span their positions. So the log must vouch for the last copied row once in each epoch, or all copies go.
     *
     * @return false if the log cannot say, because it does not have the epoch
     */
    private boolean vouchFor(PositionRanges wanted) {
        Map<Integer, Tip> doubted = new HashMap<>();
        synchronized (this) {
            for (int range = 0; range < wanted.size(); range++) {
                Tip tip = tips.get(wanted.partition(range));
                int epoch = Position.epoch(wanted.through(range));
                if (tip != null && tip.epoch() < epoch && tip.position() > wanted.after(range)) {
                    doubted.put(wanted.partition(range), new Tip(tip.position(), epoch));
                }
            }
        }
        for (Map.Entry<Integer, Tip> entry : doubted.entrySet()) {
            int partition = entry.getKey();
            Tip tip = entry.getValue();
            if (!holds(partition, Position.of(tip.epoch(), 0), false)) {
                return false;
            }
            if (holds(partition, tip.position(), true)) {
                synchronized (this) {
                    tips.computeIfPresent(partition, (_, known) -> known.position() == tip.position() ? tip : known);
                }
            } else {
                dropAll();
            }
        }
        return true;
    }

    private boolean holds(int partition, long position, boolean asRow) {
        try (HotRows rows = hotTier.pin(tableId, PositionRanges.of(partition, position - 1, position))) {
            return asRow ? !rows.batches().isEmpty() : !rows.covered().isEmpty();
        }
    }

    /** Some copies, which stay on the disk until this is closed. Their keys are their paths. */
    final class Reading implements OpenFiles.Origin, AutoCloseable {
        private final List<Copy> held;
        private final PositionRanges ranges;
        private final boolean wholeFiles;

        private Reading(List<Copy> held, PositionRanges ranges, boolean wholeFiles) {
            this.held = held;
            this.ranges = ranges;
            this.wholeFiles = wholeFiles;
        }

        /** The part of what was wanted that the files hold. */
        PositionRanges ranges() {
            return ranges;
        }

        List<StoredFile> files() {
            return held.stream().map(copy -> copy.file).toList();
        }

        /** Null if every row of the files is wanted. */
        @Nullable
        PositionRanges fileFilter() {
            return wholeFiles ? null : ranges;
        }

        @Override
        public FileSource open(StoredFile file) {
            return new FileSource(Path.of(file.key()), file.sizeBytes());
        }

        @Override
        public void discard(StoredFile file) {
            drop(copy -> copy.file.equals(file));
        }

        @Override
        public void close() {
            if (!held.isEmpty()) {
                synchronized (TableCopies.this) {
                    held.forEach(Copy::release);
                }
            }
        }
    }
}
