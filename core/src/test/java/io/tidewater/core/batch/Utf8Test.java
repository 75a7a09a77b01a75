package io.tidewater.core.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class Utf8Test {
    private static final int[] EDGES = {
        0x7F, 0x80, 0x8F, 0x90, 0x9F, 0xA0, 0xBF, 0xC0, 0xC1, 0xC2, 0xDF, 0xE0, 0xED, 0xEF, 0xF0, 0xF4, 0xF5, 0xF8, 0xFF
    };

    @Test
    void aRowWithHalfASurrogatePairIsRefusedAndAddsNothing() {
        BatchBuilder rows = new BatchBuilder(List.of(new Column(3, "note", ColumnType.TEXT, true)));

        assertThatThrownBy(() -> rows.addRow("cut \uD83D")).hasMessageContaining("surrogate");

        assertThat(rows.addRow("whole \uD83D\uDE00").build().column(0).textAt(0))
                .isEqualTo("whole \uD83D\uDE00");
    }

    @Test
    void itAgreesWithTheJavaLibraryWhereverTheValuesAreCut() {
        SplittableRandom random = new SplittableRandom(3);
        BatchBuilder builder =
                new BatchBuilder(List.of(new Column(Column.FIRST_USER_FIELD_ID, "t", ColumnType.TEXT, true)));
        for (int round = 0; round < 100_000; round++) {
            byte[] bytes =
                    "plain words é and 变, then 🌊 at last".repeat(1 + round % 3).getBytes(UTF_8);
            for (int damage = random.nextInt(5), at = random.nextInt(bytes.length - 4); damage > 0; damage--) {
                bytes[at++] = (byte) EDGES[random.nextInt(EDGES.length)];
            }
            int cut = random.nextInt(bytes.length + 1);
            List<byte[]> values =
                    List.of(Arrays.copyOf(bytes, cut), new byte[0], Arrays.copyOfRange(bytes, cut, bytes.length));
            values.forEach(value -> builder.column(0).addBytes(MemorySegment.ofArray(value)));
            int expected = values.stream()
                    .filter(value -> !Arrays.equals(value, new String(value, UTF_8).getBytes(UTF_8)))
                    .findFirst()
                    .map(values::indexOf)
                    .orElse(-1);

            assertThat(Utf8.firstInvalidRow(builder.build().column(0)))
                    .as("round %d", round)
                    .isEqualTo(expected);
        }
    }
}
