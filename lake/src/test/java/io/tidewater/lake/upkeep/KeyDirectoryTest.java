package io.tidewater.lake.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.lake.catalog.KeyDirectories;
import io.tidewater.lake.format.KeyDirectory;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.KeyPlaces;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyDirectoryTest {
    private static final TableDefinition TABLE =
            Tables.readings(1).toBuilder().clusterBy(List.of(4)).build();
    private static final int FILE_BYTES = 256_000;
    private static final int KEYS = 10_000;

    private final MemoryObjectStore store = new MemoryObjectStore();
    private final MemoryPool pool = new MemoryPool(48 << 20);
    private final String key = ObjectKeys.keyDirectories(TABLE.id()) + 5;
    private final List<DataFile> read = new ArrayList<>();

    private static DataFile file(int number) {
        byte[] time = ByteBuffer.allocate(Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(TimeUnit.DAYS.toMicros(5))
                .array();
        String name = ObjectKeys.dataFile(TABLE.id(), 1, number, 1, false, new byte[0], "n1");
        return new DataFile(name, FILE_BYTES, 1_000_000, 1, "n1", List.of(new ColumnBounds(4, 0, time, time)));
    }

    /** A file has the keys that leave its number when divided by ten. The lower half are in its first part, and the others in its eighth. */
    private byte[] write(List<DataFile> files, byte[] last, int maxEntries) {
        byte[] bytes = new KeyDirectoryWriter(maxEntries).write(files, last, (file, visitor) -> {
            read.add(file);
            long[] own = LongStream.range(0, KEYS)
                    .filter(any -> any % 10 == ObjectKeys.nonce(file.key()))
                    .toArray();
            if (visitor.visit(4, Arrays.copyOf(own, own.length / 2))) {
                visitor.visit(7_500, Arrays.copyOfRange(own, own.length / 2, own.length));
            }
        });
        put(bytes);
        return bytes;
    }

    private void put(byte[] bytes) {
        store.delete(List.of(key), soon()).requireNone();
        store.put(key, bytes, soon());
    }

    private static String placesOf(KeyDirectories reader, List<DataFile> files, long... keys) {
        KeyPlaces places = reader.placesOf(TABLE, files, keys, soon());
        return files.stream()
                .map(file -> Objects.toString(places.parts().get(file.key()), "?"))
                .collect(Collectors.joining(" "));
    }

    private static Deadline soon() {
        return Deadline.afterMillis(60_000);
    }

    @Test
    void theBytesAreAsDocumented() {
        long[] entries = {KeyDirectory.entryOf(KeyDirectory.hashOf(42), 1, 3)};

        byte[] bytes = KeyDirectory.encode(9, new long[] {5, 6}, 2, entries, 1);

        String head = "54574b44000000010000000200000002000000010000000000000009" + "00000000000000050000000000000006"
                + "a759ea27d4000103" + "c2b15321";
        String block = "a759ea27d4000103" + "7bacecd7";
        assertThat(HexFormat.of().formatHex(bytes)).isEqualTo(head + block);
    }

    @Test
    void everyKeyIsFoundInItsPartAndNowhereElse() {
        List<DataFile> files =
                IntStream.range(0, 10).mapToObj(KeyDirectoryTest::file).toList();
        write(files, new byte[0], KEYS);
        KeyDirectories reader = new KeyDirectories(store, pool);
        for (int wanted = 0; wanted < KEYS; wanted += 7) {
            String[] expected = new String[10];
            Arrays.fill(expected, "{}");
            expected[wanted % 10] = wanted < KEYS / 2 ? "{0}" : "{7}";
            assertThat(placesOf(reader, files, wanted, -1)).isEqualTo(String.join(" ", expected));
        }
    }

    @Test
    void aLookupCountsWhatItReads_andWithoutRoomUsesOnlyWhatIsCached() {
        List<DataFile> files = List.of(file(1), file(2));
        byte[] bytes = write(files, new byte[0], KEYS);
        List<Long> lent = new CopyOnWriteArrayList<>();
        MemoryObjectStore watched = new MemoryObjectStore() {
            @Override
            public byte[] getRange(String name, long offset, int length, Deadline deadline) {
                lent.add(pool.lentBytes() - length);
                return super.getRange(name, offset, length, deadline);
            }
        };
        watched.put(key, bytes, soon());

        assertThat(placesOf(new KeyDirectories(watched, new MemoryPool(30_000)), files, 1))
                .isEqualTo("? ?");
        assertThat(lent).isEmpty();
        assertThat(placesOf(new KeyDirectories(watched, pool), files, 1)).isEqualTo("{0} {}");
        assertThat(lent).isNotEmpty().allMatch(beyondRequest -> beyondRequest >= 0);
        assertThat(pool.lentBytes()).isZero();
    }

    @Test
    void theNextOneReadsOnlyNewFilesAndForgetsThoseThatAreGone() {
        byte[] first = write(List.of(file(1), file(2)), new byte[0], KEYS);
        read.clear();
        byte[] next = write(List.of(file(2), file(3)), first, KEYS);

        assertThat(read).extracting(DataFile::key).containsExactly(file(3).key());
        assertThat(KeyDirectory.parse(next).orElseThrow().entryCount()).isEqualTo(2 * KEYS / 10);
        assertThat(placesOf(new KeyDirectories(store, pool), List.of(file(1), file(2), file(3)), 1, 2, 9_993))
                .isEqualTo("? {0} {7}");
    }

    @Test
    void nothingIsSaidOfFilesWhoseKeysDoNotFit() {
        List<DataFile> files = List.of(file(1), file(2), file(3));
        write(files, new byte[0], 1_700);
        assertThat(placesOf(new KeyDirectories(store, pool), files, 1, 2, 3)).isEqualTo("{0} ? ?");
    }

    @Test
    void nothingIsTakenFromADamagedObjectOrFromOneThatHasReplacedTheHeads() {
        List<DataFile> files =
                IntStream.range(0, 10).mapToObj(KeyDirectoryTest::file).toList();
        List<DataFile> two = files.subList(0, 2);
        byte[] bytes = write(two, new byte[0], KEYS);
        for (int at : List.of(9, 30, bytes.length - 9)) {
            bytes[at] ^= 1;
            put(bytes.clone());
            assertThat(placesOf(new KeyDirectories(store, pool), two, 1)).isEqualTo("? ?");
            bytes[at] ^= 1;
        }

        write(files, new byte[0], KEYS);
        KeyDirectories reader = new KeyDirectories(store, pool);
        List<Long> byHash = LongStream.range(0, KEYS)
                .boxed()
                .sorted(Comparator.comparingLong(KeyDirectory::hashOf))
                .toList();
        assertThat(placesOf(reader, two, byHash.getFirst())).doesNotContain("?");
        write(files.reversed(), new byte[0], KEYS);
        assertThat(placesOf(reader, two, byHash.getLast())).isEqualTo("? ?");
    }

    @Test
    void theHashOfAKeyNeverChanges() {
        assertThat(KeyDirectory.hashOf(1)).isEqualTo(0x5692161D10000000L);
    }
}
