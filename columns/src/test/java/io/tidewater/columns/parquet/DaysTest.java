package io.tidewater.columns.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ParquetFiles;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DaysTest {
    private static final Column DAY = new Column(3, "day", ColumnType.DATE, true);

    @Test
    void daysThatShareASlotKeepTheirOwnFiles() throws IOException {
        long[] sharing = {0, 512, -512, 20_480, 0, 512, 7};
        Days days = count(sharing);

        assertThat(days.size()).isEqualTo(2 + 5);
        for (long day : sharing) {
            assertThat(days.dayAt(days.placeOf(day))).isEqualTo(day);
        }
        assertThat(days.dayAt(days.placeOf(1_024))).isEqualTo(ParquetFiles.OTHER_DAYS);
        assertThat(days.dayAt(days.placeOf(Days.NONE))).isEqualTo(Days.NONE);
    }

    @Test
    void aHeavyDayIsFoundAmongTooManyLightOnes() throws IOException {
        Days days = count(LongStream.range(0, 20L * ParquetFiles.MAX_DAYS)
                .map(row -> row % 10 == 0 ? -3 : row)
                .toArray());

        assertThat(days.size()).isEqualTo(2 + 1);
        assertThat(days.dayAt(days.placeOf(-3))).isEqualTo(-3);
    }

    private static Days count(long[] dayOfRow) throws IOException {
        Slice.Loader loader = (_, into, afterPart) -> {
            int first = into.grow(dayOfRow.length);
            System.arraycopy(dayOfRow, 0, into.words, first, dayOfRow.length);
            afterPart.run();
        };
        return Days.count(List.of(new Slice(dayOfRow.length, 0, 0, () -> loader)), DAY);
    }
}
