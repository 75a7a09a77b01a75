package io.tidewater.lake.upkeep;

import io.tidewater.lake.format.KeyDirectory;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.KeyPlaces;
import io.tidewater.spi.lake.ParquetFiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes the next {@link KeyDirectory} of one day. It reads only the files that the last one lacks. One thread uses it, once. */
final class KeyDirectoryWriter {
    /** Reads a file's keys. */
    interface Keys {
        void read(DataFile file, ParquetFiles.KeyVisitor visitor);
    }

    private final int maxEntries;
    private final List<Long> covered = new ArrayList<>();
    private final List<Long> others = new ArrayList<>();
    private long[] entries = new long[0];
    private int count;

    KeyDirectoryWriter(int maxEntries) {
        this.maxEntries = maxEntries;
    }

    /** @param last the bytes of the day's object, which may be none or damaged */
    byte[] write(List<DataFile> files, byte[] last, Keys keys) {
        Set<Long> lacking =
                files.stream().map(file -> ObjectKeys.nonce(file.key())).collect(Collectors.toCollection(HashSet::new));
        KeyDirectory.parse(last).ifPresent(directory -> inherit(directory, last, lacking));
        covered.forEach(lacking::remove);
        for (DataFile file : files) {
            long nonce = ObjectKeys.nonce(file.key());
            if (lacking.contains(nonce)) {
                (others.isEmpty() && add(file, keys) ? covered : others).add(nonce);
            }
        }
        Arrays.sort(entries, 0, count);
        int distinct = 0;
        for (int at = 0; at < count; at++) {
            entries[distinct] = entries[at];
            distinct += distinct == 0 || entries[distinct] != entries[distinct - 1] ? 1 : 0;
        }
        long[] names = Stream.concat(covered.stream(), others.stream())
                .mapToLong(Long::longValue)
                .toArray();
        return KeyDirectory.encode(ThreadLocalRandom.current().nextLong(), names, covered.size(), entries, distinct);
    }

    private void inherit(KeyDirectory directory, byte[] bytes, Set<Long> wanted) {
        int[] numbers = new int[directory.covered()];
        for (int old = 0; old < numbers.length; old++) {
            numbers[old] = wanted.contains(directory.files()[old]) ? covered.size() : -1;
            if (numbers[old] >= 0) {
                covered.add(directory.files()[old]);
            }
        }
        for (int block = 0; block < directory.firstEntries().length; block++) {
            long[] own = directory.entriesOf(block, bytes, directory.offsetOf(block));
            if (own == null || !makeRoom(own.length)) {
                covered.clear();
                count = 0;
                return;
            }
            for (long entry : own) {
                int number = numbers[KeyDirectory.fileOf(entry)];
                if (number >= 0) {
                    entries[count++] = KeyDirectory.entryOf(entry, number, KeyDirectory.partOf(entry));
                }
            }
        }
    }

    /** False, and nothing is added, if its keys do not fit. */
    private boolean add(DataFile file, Keys keys) {
        int before = count;
        AtomicBoolean fits = new AtomicBoolean(true);
        keys.read(file, (offset, own) -> {
            fits.set(fits.get() && makeRoom(own.length));
            for (int at = 0; fits.get() && at < own.length; at++) {
                entries[count++] = KeyDirectory.entryOf(
                        KeyDirectory.hashOf(own[at]), covered.size(), KeyPlaces.partAt(offset, file.sizeBytes()));
            }
            return fits.get();
        });
        count = fits.get() ? count : before;
        return fits.get();
    }

    private boolean makeRoom(int more) {
        if (count + more > entries.length) {
            entries = Arrays.copyOf(entries, Math.min(maxEntries, Math.max(count + more, 2 * entries.length)));
        }
        return count + more <= entries.length;
    }
}
