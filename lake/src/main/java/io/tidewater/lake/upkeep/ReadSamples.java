package io.tidewater.lake.upkeep;

import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.lake.DataFile;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What lookups have spent on a table's files for want of a merge, like LevelDB's read samples. Coordinators send a few of their
 * lookups to the table's committer. See {@code journal/merges-for-lookups.md}. Any thread may call.
 */
public final class ReadSamples {
    /** @param extraFiles the keys of the files that one lookup has read, but for the smallest */
    public record Sample(long tableId, List<String> extraFiles) {}

    public static final Method<Sample, Empty> REPORT =
            Method.of(345, "lake.read_sample", Method.Lane.BULK, Sample.class, Empty.class);

    private static final int LOOKUPS_PER_SAMPLE = 512;

    /** Merging this many rows costs about half of what looking into one file does. */
    private static final int ROWS_PER_LOOKUP = 48;

    private static final int MAX_FILES_OF_SAMPLE = 64;
    private static final int MAX_FILES = 4_096;

    private final Map<String, Long> samplesByFile = new ConcurrentHashMap<>();

    /** Empty for nearly every lookup. */
    public static Optional<Sample> draw(long tableId, List<DataFile> read, RandomGenerator random) {
        if (read.size() < 2 || random.nextInt(LOOKUPS_PER_SAMPLE) > 0) {
            return Optional.empty();
        }
        return Optional.of(new Sample(
                tableId,
                read.stream()
                        .sorted(Comparator.comparingLong(DataFile::rowCount))
                        .skip(1)
                        .limit(MAX_FILES_OF_SAMPLE)
                        .map(DataFile::key)
                        .toList()));
    }

    public void add(Sample sample) {
        if (samplesByFile.size() < MAX_FILES) {
            sample.extraFiles().forEach(key -> samplesByFile.merge(key, 1L, Long::sum));
        }
    }

    void retainOnly(Stream<String> keys) {
        if (!samplesByFile.isEmpty()) {
            samplesByFile.keySet().retainAll(keys.collect(Collectors.toSet()));
        }
    }

    /** The rows whose merge is worth what lookups have spent on this file. */
    long paidRows(DataFile file) {
        return samplesByFile.getOrDefault(file.key(), 0L) * LOOKUPS_PER_SAMPLE * ROWS_PER_LOOKUP;
    }
}
