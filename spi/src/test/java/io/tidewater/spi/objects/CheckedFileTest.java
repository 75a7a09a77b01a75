package io.tidewater.spi.objects;

import static io.tidewater.spi.objects.BlockChecksums.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Checksums;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckedFileTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, BLOCK_BYTES - 1, BLOCK_BYTES, BLOCK_BYTES + 1, 3 * BLOCK_BYTES})
    void hasAChecksumForEachBlockWhetherWrittenAtOnceOrReadInSteps(int sizeBytes) throws IOException {
        byte[] bytes = new byte[sizeBytes];
        new Random(sizeBytes).nextBytes(bytes);
        int[] expected = IntStream.iterate(0, at -> at < sizeBytes, at -> at + BLOCK_BYTES)
                .map(at -> Checksums.crc32c(Arrays.copyOfRange(bytes, at, Math.min(sizeBytes, at + BLOCK_BYTES))))
                .toArray();
        Path path = directory.resolve("file");
        int whole = Checksums.crc32c(bytes);

        assertThat(CheckedFile.write(path, bytes).checksums()).isEqualTo(expected);
        assertThat(CheckedFile.read(path, whole).checksums()).isEqualTo(expected);
        assertThatThrownBy(() -> CheckedFile.read(path, whole + 1)).matches(CheckedFile::isDamage);
    }
}
