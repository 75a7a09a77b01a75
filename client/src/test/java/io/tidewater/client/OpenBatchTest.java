package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OpenBatchTest {
    @Test
    void aColumnOfJsonTakesItsTextOrNestedValuesAndRefusesARowAlone() {
        OpenBatch batch = new OpenBatch(
                new Schema(1, List.of(new Column(3, "doc", ColumnType.TEXT, true, null, Column.Syntax.JSON)), 3));
        batch.add(new Object[] {"[1.50]"});
        for (Object bad : List.of("word", List.of(Double.NaN))) {
            assertThatThrownBy(() -> batch.add(new Object[] {bad})).hasMessageContaining("not valid JSON");
        }
        batch.add(new Object[] {Map.of("a", List.of(new BigDecimal("0.10"), Instant.EPOCH))});

        ColumnVector stored = batch.take().column(0);
        assertThat(IntStream.range(0, stored.rowCount()).mapToObj(stored::textAt))
                .containsExactly("[1.50]", "{\"a\":[0.10,\"1970-01-01T00:00:00Z\"]}");
    }

    @Test
    void textThatIsTooLongIsRefusedAlone() {
        OpenBatch batch = new OpenBatch(new Schema(1, List.of(new Column(3, "code", ColumnType.TEXT, true, 2)), 3));
        batch.add(new Object[] {"é🌊"});
        assertThatThrownBy(() -> batch.add(new Object[] {"abc"})).hasMessageContaining("too long for VARCHAR(2)");
        batch.add(new Object[] {null});
        batch.add(new Object[] {"ab"});

        assertThat(batch.take().rowCount()).isEqualTo(3);
    }
}
