package io.tidewater.lake.upkeep;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.spi.lake.Sorting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The next merges that bring one day's files closer to disjoint ranges of keys. It does no I/O, and remembers nothing.
 *
 * <p>Overlapping files that fit one merge are merged. More than that are first <em>distributed</em>: merges take any of them, and all cut
 * their results at the same {@link RangeCuts}. Then each cell is treated in the same way. Every merge reads whole files and commits alone,
 * so a day can be of any size, and a failure costs one merge.
 */
final class SortPlan {
    private static final int MAX_INPUTS = 256;
    /** Rows times columns. A merge holds its inputs' footers, and at this size they have about half of the chunks that it allows. */
    private static final double MAX_CELLS = 1L << 32;
    /** So many small files are merged even if they do not overlap. */
    private static final int MIN_PACKED = 8;
    /** Files that lie across cuts wait for no more than this share of the tolerance, since they keep the cells from being final. */
    private static final double CROSSING_SHARE = 0.25;

    /**
     * What holds for all days in one round.
     *
     * @param isBusy whether a file is part of another merge, or is to be left alone for now
     * @param maxInputs how many files a merge with this one may have, going by its failures
     */
    record Terms(Root root, LakeSettings settings, Predicate<FileEntry> isBusy, ToIntFunction<FileEntry> maxInputs) {}

    private final Terms terms;
    private final List<Column> order;
    private final int fieldCount;
    private final boolean isKeyOrder;
    private final double tolerance;
    private final long leastRows;
    private final List<FileMergePolicy.Job> jobs = new ArrayList<>();
    private int waits;
    /** Among the files at hand, the values that fill sorted files by themselves. */
    private RangeCuts heavyValues = new RangeCuts(List.of());

    /**
     * @param tolerance files stay beside sorted ones until they have this share of their bytes
     * @param leastRows fewer rows than this in files that are not settled are left to {@link FileMergePolicy}
     */
    SortPlan(Terms terms, double tolerance, long leastRows) {
        this.terms = terms;
        this.order = Sorting.order(terms.root().table());
        this.fieldCount = terms.root().table().fieldCount();
        this.isKeyOrder = !Sorting.leavesKeyOrder(terms.root().table());
        this.tolerance = tolerance;
        this.leastRows = leastRows;
    }

    /** No two share a file. */
    List<FileMergePolicy.Job> jobs() {
        return jobs;
    }

    /** Whether nothing is due, nor waits for a file that is busy. */
    boolean isDone() {
        return jobs.isEmpty() && waits == 0;
    }

    void sort(List<FileEntry> files) {
        sort(files, 0);
    }

    /**
     * Distributes one hour of a day that is still growing, so that the day needs only the merges of its cells.
     *
     * @param sorted what earlier hours have left
     * @param dayVolume how large the day will be, in merges
     */
    void sortHour(List<FileEntry> files, List<FileEntry> sorted, double dayVolume) {
        List<KeyRange> overlapping = KeyRange.clumps(spans(files)).stream()
                .filter(clump -> clump.size() > 2)
                .flatMap(List::stream)
                .toList();
        List<KeyRange> earlier = spans(sorted);
        RangeCuts cuts = RangeCuts.of(earlier, RangeCuts.sample(earlier), dayVolume);
        if (dayVolume <= 1 || !cuts.ranks().isEmpty()) {
            distribute(overlapping, 0, cuts);
        } else if (!overlapping.isEmpty() && !waitsFor(files)) {
            seed(overlapping, 0, dayVolume);
        }
    }

    /** The size of some files, in merges. */
    double volumeOf(Collection<FileEntry> files) {
        return files.stream().mapToDouble(this::volumeOf).sum();
    }

    private List<KeyRange> spans(List<FileEntry> files) {
        return files.stream()
                .<KeyRange>mapMulti((file, add) -> {
                    KeyRange range = KeyRange.of(file, order.getFirst());
                    if (range != null && !range.isPoint()) {
                        add.accept(range);
                    }
                })
                .toList();
    }

    /** The files all have the same one value in each column of the order before this depth. */
    private void sort(List<FileEntry> files, int depth) {
        List<KeyRange> spans = new ArrayList<>();
        Map<byte[], List<FileEntry>> byValue = new TreeMap<>(Arrays::compareUnsigned);
        List<FileEntry> indivisible = new ArrayList<>();
        for (FileEntry file : files) {
            KeyRange range = KeyRange.of(file, order.get(depth));
            if (range != null && !range.isPoint()) {
                spans.add(range);
            } else if (range == null) {
                indivisible.add(file);
            } else {
                byValue.computeIfAbsent(range.lower(), _ -> new ArrayList<>()).add(file);
            }
        }
        heavyValues = new RangeCuts(byValue.entrySet().stream()
                .filter(alike -> alike.getValue().stream().anyMatch(file -> ObjectKeys.isSorted(file.file())))
                .map(Map.Entry::getKey)
                .limit(RangeCuts.MAX_CELLS)
                .toList());
        sortSpans(spans, depth);
        leave(indivisible, depth);
        for (List<FileEntry> alike : byValue.values()) {
            if (depth + 1 < order.size()
                    && !order.get(depth + 1).type().equals(ColumnType.UUID)
                    && alike.stream().allMatch(file -> isOneValue(file, depth))) {
                sort(alike, depth + 1);
            } else {
                leave(alike, depth);
            }
        }
    }

    private boolean isOneValue(FileEntry file, int depth) {
        KeyRange range = KeyRange.of(file, order.get(depth));
        return range != null && range.isOneValue() && range.lower().length < Sorting.MAX_RANK_BYTES;
    }

    /** For files that no merge would make narrower. */
    private void leave(List<FileEntry> files, int depth) {
        List<FileEntry> small = files.stream()
                .filter(file -> file.file().sizeBytes() < terms.settings().settledBytes() / MIN_PACKED)
                .limit(MAX_INPUTS)
                .toList();
        if (!packs(small, depth)) {
            files.stream().filter(this::lacksOrder).forEach(file -> merge(List.of(file), depth, 1, List.of()));
        }
    }

    private boolean packs(List<FileEntry> files, int depth) {
        var sizes = files.stream().mapToLong(file -> file.file().sizeBytes()).summaryStatistics();
        boolean packs = files.size() >= MIN_PACKED
                && 2 * sizes.getMax() <= sizes.getSum()
                && sizes.getSum() <= terms.settings().targetFileBytes() / 2
                && files.stream().anyMatch(file -> ObjectKeys.isSorted(file.file()))
                && fits(files);
        if (packs) {
            merge(files, depth, 1, List.of());
        }
        return packs;
    }

    private void sortSpans(List<KeyRange> spans, int depth) {
        if (!packs(KeyRange.entriesOf(spans), depth)) {
            KeyRange.clumps(spans).forEach(clump -> sortClump(clump, depth));
        }
    }

    private void sortClump(List<KeyRange> clump, int depth) {
        List<FileEntry> files = KeyRange.entriesOf(clump);
        if (isKeyOrder
                && files.stream().mapToLong(file -> file.file().rowCount()).sum() < leastRows
                && files.stream()
                        .noneMatch(file -> file.isLarge(terms.settings().settledBytes()))) {
            return;
        }
        List<KeyRange> base = KeyRange.heaviestChain(clump, range -> (double) range.bytes());
        double toleratedBytes = tolerance * (double) KeyRange.bytesOf(base);
        List<KeyRange> rest = without(clump, base);
        if ((double) KeyRange.bytesOf(rest) < toleratedBytes
                && base.stream().map(KeyRange::entry).noneMatch(this::lacksOrder)) {
            sortSpans(rest, depth);
        } else if (fits(files) || files.size() == 1) {
            merge(files, depth, 1, List.of());
        } else if (volumeOf(files) <= 1) {
            distribute(clump, depth, new RangeCuts(List.of()));
        } else {
            divide(clump, depth, CROSSING_SHARE * toleratedBytes);
        }
    }

    private void divide(List<KeyRange> clump, int depth, double toleratedBytes) {
        double volume = volumeOf(KeyRange.entriesOf(clump));
        List<KeyRange> sample = RangeCuts.sample(clump);
        RangeCuts cuts = RangeCuts.of(clump, sample, volume);
        if (cuts.ranks().isEmpty()) {
            List<KeyRange> across =
                    clump.stream().filter(heavyValues::isCrossedBy).toList();
            if ((double) KeyRange.bytesOf(across) >= toleratedBytes) {
                distribute(across, depth, heavyValues);
            } else if (!waitsFor(KeyRange.entriesOf(clump))) {
                seed(seedInputs(clump, sample), depth, volume);
            }
            return;
        }
        List<KeyRange> crossing = clump.stream().filter(cuts::isCrossedBy).toList();
        if ((double) KeyRange.bytesOf(crossing) >= toleratedBytes) {
            distribute(crossing, depth, cuts);
        } else if (!waitsFor(KeyRange.entriesOf(crossing))) {
            int before = jobs.size() + waits;
            without(clump, crossing).stream()
                    .collect(Collectors.groupingBy(cuts::cellOf, TreeMap::new, Collectors.toList()))
                    .values()
                    .forEach(cell -> sortSpans(cell, depth));
            if (jobs.size() + waits == before) {
                sortSpans(crossing, depth);
            }
        }
    }

    /** A sample of several files is too coarse because of its largest, which nothing else may lie beside. */
    private static List<KeyRange> seedInputs(List<KeyRange> clump, List<KeyRange> sample) {
        long meanBytes = KeyRange.bytesOf(sample) / sample.size();
        return without(
                clump,
                sample.stream().filter(range -> range.bytes() < meanBytes).toList());
    }

    /** One merge of files from all over the range, whose results give the others their cuts. */
    private void seed(List<KeyRange> ranges, int depth, double volume) {
        merge(spreadOver(KeyRange.entriesOf(ranges)), depth, RangeCuts.cellsFor(volume), List.of());
    }

    private void distribute(List<KeyRange> ranges, int depth, RangeCuts cuts) {
        List<FileEntry> files = KeyRange.entriesOf(ranges);
        waitsFor(files);
        List<FileEntry> free = files.stream().filter(terms.isBusy().negate()).toList();
        double load = 0;
        for (int start = 0, end = 1; end <= free.size(); end++) {
            load += loadOf(free.get(end - 1));
            if (end == free.size() || load + loadOf(free.get(end)) > 1) {
                merge(free.subList(start, end), depth, 1, cuts.ranks());
                start = end;
                load = 0;
            }
        }
    }

    /** As many as fit a merge, at even steps. */
    private List<FileEntry> spreadOver(List<FileEntry> files) {
        int least = Math.clamp(
                (long) Math.ceil(files.stream().mapToDouble(this::loadOf).sum()), 1, files.size());
        for (int tried = least; ; tried++) {
            int step = tried;
            List<FileEntry> first = IntStream.iterate(0, at -> at < files.size(), at -> at + step)
                    .mapToObj(files::get)
                    .toList();
            if (first.size() == 1 || fits(first)) {
                return first;
            }
        }
    }

    private void merge(List<FileEntry> files, int depth, int leastFiles, List<byte[]> cuts) {
        if (!waitsFor(files)) {
            jobs.add(new FileMergePolicy.Job(
                    List.copyOf(files),
                    false,
                    files.getFirst().day(),
                    terms.root().removed(),
                    new Sorting(leastFiles, order.get(depth).fieldId(), cuts)));
        }
    }

    private boolean waitsFor(List<FileEntry> files) {
        boolean isBusy = files.stream().anyMatch(terms.isBusy());
        waits += isBusy ? 1 : 0;
        return isBusy;
    }

    /** Seals and other merges order their rows by the key. */
    private boolean lacksOrder(FileEntry file) {
        return !isKeyOrder && !ObjectKeys.isSorted(file.file());
    }

    private boolean fits(List<FileEntry> files) {
        return files.stream().mapToDouble(this::loadOf).sum() <= 1;
    }

    private double loadOf(FileEntry file) {
        return Math.max(volumeOf(file), 1.0 / MAX_INPUTS);
    }

    private double volumeOf(FileEntry file) {
        double bytes =
                (double) file.file().sizeBytes() / (double) terms.settings().maxSplitBytes();
        double cells = (double) file.file().rowCount() * fieldCount / MAX_CELLS;
        return Math.max(Math.max(bytes, cells), 1.0 / terms.maxInputs().applyAsInt(file));
    }

    private static List<KeyRange> without(List<KeyRange> all, List<KeyRange> some) {
        Set<String> keys = some.stream().map(range -> range.entry().key()).collect(Collectors.toSet());
        return all.stream().filter(range -> !keys.contains(range.entry().key())).toList();
    }
}
