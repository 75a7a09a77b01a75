package io.tidewater.lake.testing;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.lake.Sorting;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.objects.BlockChecksums;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.TableDefinition;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Stands in for Parquet and the file cache. A file is a list of {@link Row}s, and every read goes to the store. */
public final class FakeFiles implements ParquetFiles, FileCache {
    private final Path directory;
    private final ObjectStore store;

    /** While this is set, files cannot be written. */
    public volatile boolean diskFull;

    /** No larger file fits on the disk. */
    public volatile long freeBytes = Long.MAX_VALUE;

    /** The part of {@link #freeBytes} that the cache holds until it is asked to give way. */
    public final AtomicLong cachedBytes = new AtomicLong();

    /** No larger file can be opened. */
    public volatile long capacityBytes = Long.MAX_VALUE;

    /** Runs before each seal, and may block. */
    public volatile Runnable beforeSeal = () -> {};

    /** Runs before each merge, and may block. */
    public volatile Runnable beforeMerge = () -> {};

    /** A merge of more files is too large. */
    public volatile int maxInputs = Integer.MAX_VALUE;

    /** While this is set, files cannot be merged. */
    public volatile boolean mergesFail;

    /** While this is set, each key's copy is cut short until it is forgotten. */
    public volatile boolean copiesDamaged;

    /** So many of the next files have a bit flipped on the disk. */
    public final AtomicInteger writesToDamage = new AtomicInteger();

    /** The next file that is written lists these bounds too. */
    public final AtomicReference<List<ColumnBounds>> moreBounds = new AtomicReference<>(List.of());

    private final Set<String> forgotten = ConcurrentHashMap.newKeySet();

    public FakeFiles(Path directory, ObjectStore store) {
        this.directory = directory;
        this.store = store;
    }

    public static List<Row> rowsOf(HotRows hot) {
        List<Row> rows = new ArrayList<>();
        for (HotBatch batch : hot.batches()) {
            for (int row = batch.fromRow(); row < batch.toRow(); row++) {
                rows.add(new Row(
                        batch.partition(),
                        batch.firstPosition() + row,
                        batch.batch().column(0).longAt(row),
                        batch.batch().column(1).longAt(row)));
            }
        }
        return rows;
    }

    public static List<ColumnBounds> boundsOf(List<Row> rows) {
        var keys = rows.stream().mapToLong(Row::key).summaryStatistics();
        var times = rows.stream().mapToLong(Row::timeMicros).summaryStatistics();
        return List.of(
                Tables.bounds(3, keys.getMin(), keys.getMax()), Tables.bounds(4, times.getMin(), times.getMax()));
    }

    @Override
    public Written seal(TableDefinition table, HotRows hot) {
        beforeSeal.run();
        return write(rowsOf(hot), null);
    }

    @Override
    public List<Written> merge(TableDefinition table, List<Path> inputs, Merge how) {
        beforeMerge.run();
        if (inputs.size() > maxInputs) {
            throw new TidewaterException(ErrorCode.TOO_LARGE, "The files have too many row groups");
        }
        if (mergesFail) {
            throw new UncheckedIOException(new IOException("Merges are held back"));
        }
        if (inputs.stream().anyMatch(path -> path.toFile().length() == 0)) {
            throw new UncheckedIOException(new EOFException("A file is cut short"));
        }
        List<Row> kept = inputs.stream()
                .flatMap(path -> Row.fromBytes(unchecked(() -> Files.readAllBytes(path))).stream())
                .filter(row -> !how.floors().removes(row.partition(), row.position(), row.timeMicros()))
                .toList();
        if (how.sorting() != null) {
            return sorted(kept, how.sorting(), how.targetFileBytes()).stream()
                    .map(rows -> write(rows, null).asSorted(new byte[0]))
                    .toList();
        }
        Map<Integer, List<Row>> days = kept.stream()
                .collect(Collectors.groupingBy(
                        row -> how.splitByDay() ? (int) Math.floorDiv(row.timeMicros(), Tables.DAY) : 0));
        return days.entrySet().stream()
                .map(day -> write(day.getValue(), how.splitByDay() ? day.getKey() : null))
                .toList();
    }

    /** The rows of each file that a sorting writes. */
    public static List<List<Row>> sorted(List<Row> rows, Sorting how, long targetBytes) {
        long count = Math.max(how.leastFiles(), Math.ceilDiv((long) Row.BYTES * rows.size(), targetBytes));
        Deque<Long> cuts =
                new ArrayDeque<>(how.cuts().stream().map(Sorting::numberOf).toList());
        List<List<Row>> files = new ArrayList<>();
        for (Row row : rows.stream().sorted(Comparator.comparingLong(Row::key)).toList()) {
            boolean begins = files.isEmpty() || files.getLast().size() >= Math.ceilDiv(rows.size(), count);
            for (; !cuts.isEmpty() && cuts.getFirst() <= row.key(); cuts.removeFirst()) {
                begins = true;
            }
            if (begins) {
                files.add(new ArrayList<>());
            }
            files.getLast().add(row);
        }
        return files;
    }

    @Override
    public Lease open(String key, long sizeBytes, Deadline deadline) {
        if (sizeBytes > capacityBytes) {
            throw new TidewaterException(ErrorCode.OVERLOADED, "The file cache has no room");
        }
        byte[] bytes = copiesDamaged && !forgotten.contains(key)
                ? new byte[0]
                : store.getRange(key, 0, (int) sizeBytes, deadline);
        return new Copy(unchecked(() -> Files.write(scratchFile(), bytes)), sizeBytes);
    }

    @Override
    public Lease open(String key, long sizeBytes, List<Piece> pieces, Deadline deadline) {
        return open(key, sizeBytes, deadline);
    }

    @Override
    public long capacityBytes() {
        return capacityBytes;
    }

    @Override
    public Path scratchFile() {
        return directory.resolve(UUID.randomUUID().toString());
    }

    @Override
    public void adopt(String key, CheckedFile file) {
        unchecked(() -> Files.deleteIfExists(file.path()));
    }

    @Override
    public boolean giveWay() {
        return cachedBytes.getAndSet(0) > 0;
    }

    @Override
    public void forget(String key, long sizeBytes) {
        forgotten.add(key);
    }

    private record Copy(Path path, long fetchedBytes) implements Lease {
        @Override
        public void close() {
            unchecked(() -> Files.deleteIfExists(path));
        }
    }

    public Written write(List<Row> rows, @Nullable Integer day) {
        byte[] bytes = Row.toBytes(rows);
        if (diskFull || bytes.length > freeBytes - cachedBytes.get()) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "No space left on device");
        }
        List<ColumnBounds> bounds = new ArrayList<>(boundsOf(rows));
        bounds.addAll(moreBounds.getAndSet(List.of()));
        int[] checksums = BlockChecksums.of(bytes);
        if (writesToDamage.getAndUpdate(left -> Math.max(0, left - 1)) > 0) {
            bytes[bytes.length - 1] ^= 1;
        }
        Path path = unchecked(() -> Files.write(scratchFile(), bytes));
        return new Written(path, bytes.length, checksums, rows.size(), bounds, day);
    }

    private static <T> T unchecked(Callable<T> work) {
        try {
            return work.call();
        } catch (Exception e) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "A local file failed", e);
        }
    }
}
