package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IncarnationFileTest {
    @Test
    void anyFlippedBitCountsAsALostDisk(@TempDir Path folder) throws IOException {
        IncarnationFile file = new IncarnationFile(folder);
        file.record(15);
        assertThat(file.read()).isEqualTo(15);

        byte[] whole = Files.readAllBytes(folder.resolve("incarnation"));
        for (int bit = 0; bit < whole.length * Byte.SIZE; bit++) {
            byte[] damaged = whole.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            Files.write(folder.resolve("incarnation"), damaged);
            assertThat(file.read()).as("with bit %d flipped", bit).isZero();
        }
    }
}
