package io.tidewater.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.PartitionId;
import io.tidewater.log.wal.EntryType;
import io.tidewater.log.wal.FileDisk;
import io.tidewater.log.wal.Wal;
import io.tidewater.spi.log.LogMark;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordIndexTest {
    /** Record n has position 10n, location 100n and n bytes. */
    @Test
    void storedPagesAnswerAsThoseOnTheHeapDo(@TempDir Path folder) {
        SplittableRandom random = new SplittableRandom(5);
        try (FileDisk disk = new FileDisk(folder, _ -> {})) {
            Wal wal = new Wal(disk, 1 << 20, random);
            wal.replay((_, _, _) -> {});
            RecordIndex index = new RecordIndex(wal, new LogMark(7, 70));
            int storedPages = 0;
            for (int round = 0; round < 300; round++) {
                for (int count = random.nextInt(2_000); count > 0; count--) {
                    long number = index.lastNumber() + 1;
                    index.add(10 * number, 100 * number, (int) number);
                    storedPages += random.nextInt(4) > 0 && store(index, wal) ? 1 : 0;
                }
                long cut = anyNumber(index, random);
                switch (random.nextInt(8)) {
                    case 0 -> index.truncateAfter(cut);
                    case 1 -> index.trimThrough(cut);
                    default -> {}
                }
                for (int probe = 0; probe < 20; probe++) {
                    long after = anyNumber(index, random);
                    long through = random.nextLong(after, index.lastNumber() + 1);
                    assertThat(index.position(after)).isEqualTo(10 * after);
                    assertThat(index.lastThroughPosition(10 * after + probe % 10))
                            .isEqualTo(after);
                    assertThat(index.lastBeforeLocation(100 * through + 1)).isEqualTo(through);
                    assertThat(index.sizeBytes(after, through))
                            .isEqualTo((through - after) * (after + 1 + through) / 2);
                }
                assertThat(index.lastThroughPosition(0)).isEqualTo(index.base().recordNumber());
            }
            assertThat(storedPages).isGreaterThan(300);
        }
    }

    /** The ends and the edges of pages come up often. */
    private static long anyNumber(RecordIndex index, SplittableRandom random) {
        long base = index.base().recordNumber();
        long number = random.nextLong(base, index.lastNumber() + 1);
        return switch (random.nextInt(6)) {
            case 0 -> base;
            case 1 -> index.lastNumber();
            case 2, 3 -> Math.clamp(number - number % IndexPage.RECORDS - random.nextInt(2), base, index.lastNumber());
            default -> number;
        };
    }

    private static boolean store(RecordIndex index, Wal wal) {
        IndexPage page = index.pageToStore();
        if (page == null) {
            return false;
        }
        MemorySegment bytes = page.encode(new PartitionId(1, 0));
        assertThat(wal.makeRoom(bytes.byteSize())).isTrue();
        long location = wal.append(EntryType.INDEX_PAGE, bytes, Wal.NO_BYTES);
        wal.flush();
        index.stored(page, location, (int) bytes.byteSize());
        return true;
    }
}
