package io.tidewater.log.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentTest {
    @Test
    void aCheckVouchesForOneRecordAndForTenSeconds(@TempDir Path folder) {
        try (FileDisk disk = new FileDisk(folder, _ -> {})) {
            Wal wal = new Wal(disk, 4_096, new SplittableRandom(1));
            wal.replay((_, _, _) -> {});
            wal.startIncarnation(1);
            long checked = append(wal);
            long next = append(wal);
            wal.flush();
            Segment segment = wal.segment(Wal.segmentOf(checked));
            segment.verifyRecordOnce(checked);
            for (long location : new long[] {checked, next}) {
                segment.file.write(Wal.offsetOf(location) + 20, ByteBuffer.wrap(new byte[] {1}));
            }

            wal.tick(9_000, Long.MAX_VALUE);
            segment.verifyRecordOnce(checked);
            assertThatThrownBy(() -> segment.verifyRecordOnce(next)).hasMessageContaining("checksum");
            assertThatThrownBy(() -> segment.verify(checked)).hasMessageContaining("checksum");
            wal.tick(10_000, Long.MAX_VALUE);
            assertThatThrownBy(() -> segment.verifyRecordOnce(checked)).hasMessageContaining("checksum");
        }
    }

    private static long append(Wal wal) {
        assertThat(wal.makeRoom(64)).isTrue();
        return wal.append(EntryType.RECORD, MemorySegment.ofArray(new byte[64]), Wal.NO_BYTES);
    }
}
