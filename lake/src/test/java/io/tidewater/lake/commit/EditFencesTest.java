package io.tidewater.lake.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.table.AddedRows;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.PrimaryKey;
import io.tidewater.spi.table.TableDefinition;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.junit.jupiter.api.Test;

class EditFencesTest {
    private static final long FLOOR = 1_000;
    private static final Column TIME = new Column(3, "ts", ColumnType.TIMESTAMP, false);
    private static final TableDefinition PLAIN = TableDefinition.builder(1, "t", 1, new Schema(1, List.of(TIME), 3))
            .timeFieldId(TIME.fieldId())
            .build();
    private static final TableDefinition KEYED = PLAIN.toBuilder()
            .primaryKey(new PrimaryKey(List.of(TIME.fieldId()), TableDefinition.NO_FIELD))
            .build();

    /** Whether an edit may add a row of this time. It has read the table as that was made. */
    private static boolean admits(TableDefinition now, long time) {
        byte[] bound = ByteBuffer.allocate(Long.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(time)
                .array();
        DataFile file = new DataFile("key", 1, 1, 1, "n1", List.of(new ColumnBounds(TIME.fieldId(), 0, bound, bound)));
        Edit edit = new Edit(1, 1, 1, List.of(0L), 1, List.of(), AddedRows.NONE.plus(1, time), null, null);
        return EditFences.admit(
                new TableEdits.Pending(
                        new EditLog(List.of(), List.of(edit)), 1, List.of(new TableEdits.AddedFile(file, 0)), 0),
                now,
                FLOOR);
    }

    @Test
    void anOldRowWaitsForADueFloorAndReadsAgainAfterIt() {
        assertThat(admits(KEYED, FLOOR - 1)).isTrue();
        assertThat(admits(KEYED.withFloors(0, true), FLOOR - 1)).isFalse();
        assertThat(admits(KEYED.withFloors(2, false), FLOOR - 1)).isFalse();
        assertThat(admits(KEYED.withFloors(1, true), FLOOR)).isTrue();
        assertThat(admits(PLAIN.withFloors(0, true), FLOOR - 1)).isFalse();
        assertThat(admits(PLAIN.withFloors(1, false), FLOOR - 1)).isFalse();
        assertThat(admits(PLAIN.withFloors(1, true), FLOOR)).isTrue();
    }

    @Test
    void noRowPassesAnErase() {
        assertThat(admits(KEYED.withErasures(Erasures.NONE.withHolds(List.of(new Erasures.Hold(1, 1)))), FLOOR))
                .isFalse();
        assertThat(admits(PLAIN.withErasures(Erasures.NONE.withHolds(List.of(new Erasures.Hold(1, 1)))), FLOOR))
                .isFalse();
        Erasures later =
                new Erasures(List.of(), 2, 2, 2, List.of(), 0, List.of(), List.of(), Erasures.NONE.fence(), null);
        assertThat(admits(PLAIN.withErasures(later), FLOOR)).isFalse();
    }
}
