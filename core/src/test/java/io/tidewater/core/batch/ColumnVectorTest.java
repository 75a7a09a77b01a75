package io.tidewater.core.batch;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Bulk reads, from the middle of columns that have nulls. */
class ColumnVectorTest {
    @Test
    void numbersAreCopiedWithZeroForNull() {
        long[] longs = {7, 7, 7, 7, 7};
        column(ColumnType.BIGINT, 1L, -2L, null, 4L, 5L).copyLongs(1, 3, longs, 1);
        assertThat(longs).containsExactly(7, -2, 0, 4, 7);

        int[] ints = {7, 7, 7, 7};
        column(ColumnType.INTEGER, 1, -2, null, 4, 5).copyInts(1, 3, ints);
        assertThat(ints).containsExactly(-2, 0, 4, 7);
    }

    @Test
    void wideValuesHaveTheirLowHalfFirst() {
        ColumnVector ids = column(ColumnType.UUID, null, new UUID(2, 1), new UUID(4, 3));
        byte[] expected = new byte[17];
        expected[1] = 1;
        expected[9] = 2;
        byte[] array = new byte[17];
        byte[] segment = new byte[17];
        ids.copyValues(1, 1, array, 1);
        ids.copyValues(1, 1, MemorySegment.ofArray(segment), 1);

        assertThat(array).isEqualTo(expected).isEqualTo(segment);
        assertThat(ids.slice(1, 2).toArray(ColumnBatch.LONG)).containsExactly(1, 2, 3, 4);
        assertThat(new UUID(ids.highAt(2), ids.lowAt(2))).isEqualTo(new UUID(4, 3));
    }

    @Test
    void textLiesEndToEnd() {
        ColumnVector text = column(ColumnType.TEXT, "a", "bc", null, "def", "g");
        int[] starts = new int[4];
        byte[] data = "-------".getBytes(UTF_8);
        text.copyStarts(1, 4, starts);
        text.copyData(text.startAt(1), text.lengthAt(1), data, 1);
        text.copyData(text.startAt(3), text.lengthAt(3), MemorySegment.ofArray(data), 4);

        assertThat(starts).containsExactly(1, 3, 3, 6);
        assertThat(data).asString(UTF_8).isEqualTo("-bc-def");
        assertThat(text.slice(1, 3).toArray(JAVA_BYTE)).asString(UTF_8).isEqualTo("bcdef");
    }

    private static ColumnVector column(ColumnType type, Object... values) {
        BatchBuilder builder = new BatchBuilder(List.of(new Column(3, "c", type, true)));
        for (Object value : values) {
            builder.column(0).add(value);
        }
        return builder.build().column(0);
    }
}
