package io.tidewater.log.wal;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WalFuzzTest {
    private static final int SEGMENT_BYTES = 4_096;

    @Test
    void aDamagedLogReadsBackAsAnUnbrokenRunOfWhatWasWritten(@TempDir Path folder) throws IOException {
        SplittableRandom random = new SplittableRandom(13);
        List<String> written = write(folder.resolve("whole"), random);
        List<byte[]> segments = segmentsIn(folder.resolve("whole"));
        assertThat(segments).hasSizeGreaterThan(2);
        assertThat(replay(folder.resolve("whole"))).isEqualTo(written);

        int shortened = 0;
        for (int round = 0; round < 300; round++) {
            Path copy = Files.createDirectory(folder.resolve("round" + round));
            int victim = random.nextInt(segments.size());
            for (int index = 0; index < segments.size(); index++) {
                byte[] bytes = segments.get(index);
                Files.write(copy.resolve(index + ".wal"), index == victim ? damage(bytes, random) : bytes);
            }

            List<String> read = replay(copy);

            // A first segment without its header looks like one that was trimmed.
            assertThat(Collections.indexOfSubList(written, read))
                    .as("round %d", round)
                    .isBetween(0, victim == 0 ? written.size() : 0);
            shortened += read.size() < written.size() ? 1 : 0;
        }
        assertThat(shortened).isGreaterThan(150);
    }

    private static byte[] damage(byte[] whole, SplittableRandom random) {
        byte[] bytes = whole.clone();
        int at = random.nextInt(random.nextInt(4) == 0 ? 48 : bytes.length - 64);
        int length = random.nextInt(1, 64);
        switch (random.nextInt(4)) {
            case 0 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
            case 1 -> Arrays.fill(bytes, at, at + length, (byte) random.nextInt());
            case 2 -> System.arraycopy(whole, random.nextInt(whole.length - length), bytes, at, length);
            default -> bytes = Arrays.copyOf(bytes, at);
        }
        return bytes;
    }

    private static List<String> write(Path folder, SplittableRandom random) {
        List<String> entries = new ArrayList<>();
        try (FileDisk disk = new FileDisk(folder, _ -> {})) {
            Wal wal = new Wal(disk, SEGMENT_BYTES, random);
            wal.replay((_, _, _) -> {});
            wal.startIncarnation(1);
            while (entries.size() < 100) {
                byte[] payload = new byte[random.nextInt(8, 250)];
                random.nextBytes(payload);
                EntryType type = EntryType.values()[random.nextInt(EntryType.values().length)];
                assertThat(wal.makeRoom(payload.length)).isTrue();
                wal.append(type, MemorySegment.ofArray(payload), Wal.NO_BYTES);
                entries.add(type + HexFormat.of().formatHex(payload));
            }
            wal.flush();
        }
        return entries;
    }

    private static List<String> replay(Path folder) {
        List<String> entries = new ArrayList<>();
        try (FileDisk disk = new FileDisk(folder, _ -> {})) {
            new Wal(disk, SEGMENT_BYTES, new SplittableRandom(1))
                    .replay((type, _, payload) ->
                            entries.add(type + HexFormat.of().formatHex(payload.toArray(JAVA_BYTE))));
        }
        return entries;
    }

    /** In the log's order, without the spare files. */
    private static List<byte[]> segmentsIn(Path folder) throws IOException {
        List<byte[]> segments = new ArrayList<>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                segments.add(Files.readAllBytes(file));
            }
        }
        segments.removeIf(bytes -> headerOf(bytes) == null);
        segments.sort(Comparator.comparingInt(bytes -> headerOf(bytes).number()));
        return segments;
    }

    private static SegmentHeader headerOf(byte[] bytes) {
        return SegmentHeader.read(MemorySegment.ofArray(bytes));
    }
}
