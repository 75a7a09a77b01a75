package io.tidewater.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.BatchIdentity;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.WrittenBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.server.write.NamedRows.Match;
import io.tidewater.spi.log.OriginalBatch;
import io.tidewater.spi.table.TableDefinition;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One version of each table here has swapped the names of its two columns. */
class NamedRowsTest {
    private static final int FIELD = Column.FIRST_USER_FIELD_ID;
    private static final NamedRows ROWS = rows(2, 3);
    private static final NamedRows MIRRORED = rows(3, 2);

    @ParameterizedTest
    @ValueSource(ints = {2, 255, 256, 257, 600})
    void otherRowsAreNoRetryHoweverOftenTheTableWasAltered(int latest) {
        TableDefinition table = swappedAt(latest);
        ColumnBatch batch = ROWS.under(table.schema());
        BatchCheck.verify(batch, table.schema());

        assertThat(compare(ROWS, batch, table)).isEqualTo(Match.RETRY);
        assertThat(compare(ROWS, ROWS.under(table.schema(latest - 1)), table)).isEqualTo(Match.RETRY);
        assertThat(compare(MIRRORED, batch, table)).isEqualTo(Match.OTHER_ROWS);
    }

    @Test
    void aBatchOfTheFirstSchemaIsToldFromThoseThatShareItsStamp() {
        TableDefinition table = swapped(300, version -> version == 280);
        ColumnBatch batch = ROWS.under(table.schema(1));

        assertThat(compare(ROWS, batch, table)).isEqualTo(Match.RETRY);
        assertThat(compare(MIRRORED, batch, table)).isEqualTo(Match.OTHER_ROWS);
    }

    @Test
    void aBatchOfTheFirstSchemaOfRelease040IsStillToldApart() {
        TableDefinition table = swapped(3, version -> version == 2);
        ColumnBatch stored = decode(2, 3, table.schema(1));
        stored.stamp(ColumnBatch.LAST_STAMP);

        assertThat(compare(ROWS, stored, table)).isEqualTo(Match.RETRY);
        assertThat(compare(MIRRORED, stored, table)).isEqualTo(Match.OTHER_ROWS);
        assertThat(new WrittenBatch(1, BatchIdentity.of(stored).checksum(), table.schemas())
                        .matches(ROWS.under(table.schema(1))))
                .isTrue();
    }

    /** They may be a retry whose sender has followed the swap, or other rows. */
    @Test
    void mirroredRowsAfterASwapAreNotTakenForARetryOfABatchFromBefore() {
        TableDefinition table = swappedAt(2);

        assertThat(compare(MIRRORED, ROWS.under(table.schema(1)), table)).isEqualTo(Match.UNKNOWN);
    }

    @Test
    void otherRowsAreNoRetryOfABatchOfTheFirstSchema() {
        TableDefinition table = swapped(3, version -> version == 2);
        ColumnBatch batch = ROWS.under(table.schema(1));

        assertThat(compare(ROWS, batch, table)).isEqualTo(Match.RETRY);
        assertThat(compare(MIRRORED, batch, table)).isEqualTo(Match.OTHER_ROWS);
    }

    @Test
    void otherRowsAreNoRetryOfABatchOfTheFirstSchemaInARestoredBackup() {
        int restored = 32_000_000;
        TableDefinition table =
                swapped(IntStream.of(1, restored, restored + 1, restored + 2), version -> version == restored + 1);
        ColumnBatch batch = ROWS.under(table.schema(1));

        assertThat(compare(ROWS, batch, table)).isEqualTo(Match.RETRY);
        assertThat(compare(MIRRORED, batch, table)).isEqualTo(Match.OTHER_ROWS);
    }

    @Test
    void aJavaClientsBatchIsRecalledUnderAnyVersion() {
        Map<ColumnType, List<Object>> samples = Map.of(
                ColumnType.BIGINT, List.of(256L, 32_000_000L),
                ColumnType.TEXT, List.of("", "eight ch", "odd"),
                ColumnType.BOOLEAN, List.of(true, false));
        for (ColumnType type : samples.keySet()) {
            List<Column> columns = List.of(new Column(FIELD, "a", type, true));
            List<Schema> schemas = IntStream.of(1, 2, 255, 256, 257, 32_000_000)
                    .mapToObj(version -> new Schema(version, columns, FIELD))
                    .toList();
            List<Object> values = samples.getOrDefault(type, List.of());
            for (Schema first : schemas) {
                BatchBuilder builder = new BatchBuilder(first).addRow(values.getFirst());
                long sizeBytes = builder.sizeBytes();
                ColumnBatch batch = builder.buildForWrite();
                BatchCheck.verify(batch, first);
                assertThat(batch.sizeBytes()).isEqualTo(sizeBytes);
                WrittenBatch written =
                        new WrittenBatch(1, BatchIdentity.of(batch).checksum(), schemas);
                for (Schema second : schemas) {
                    for (Object value : values) {
                        assertThat(written.matches(
                                        new BatchBuilder(second).addRow(value).buildForWrite()))
                                .isEqualTo(value.equals(values.getFirst()));
                    }
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 255, 256, 257, 600})
    void otherRowsAreNoRetryOfAJavaClientsBatch(int latest) {
        TableDefinition table = swappedAt(latest);
        ColumnBatch batch = new BatchBuilder(table.schema()).addRow(3L, 2L).buildForWrite();

        assertThat(compare(ROWS, batch, table)).isEqualTo(Match.RETRY);
        assertThat(compare(MIRRORED, batch, table)).isEqualTo(Match.OTHER_ROWS);
    }

    @ParameterizedTest
    @ValueSource(ints = {ColumnBatch.NO_STAMP, ColumnBatch.LAST_STAMP})
    void aBatchWithoutItsWholeVersionIsStillRepeatedUnlessNamesWerePassedOn(int stamp) {
        TableDefinition plain = swapped(300, _ -> false);
        TableDefinition swapped = swappedAt(300);
        ColumnBatch stored = decode(2, 3, plain.schema(280));
        stored.stamp(stamp);

        assertThat(compare(ROWS, stored, plain)).isEqualTo(Match.RETRY);
        assertThat(compare(MIRRORED, stored, plain)).isEqualTo(Match.OTHER_ROWS);
        assertThat(compare(ROWS, stored, swapped)).isEqualTo(Match.UNKNOWN);
        assertThat(compare(MIRRORED, stored, swapped)).isEqualTo(Match.UNKNOWN);
        assertThat(compare(rows(4, 5), stored, swapped)).isEqualTo(Match.OTHER_ROWS);
    }

    private static Match compare(NamedRows rows, ColumnBatch written, TableDefinition table) {
        OriginalBatch original = new OriginalBatch(
                1, written.rowCount(), BatchIdentity.of(written).checksum());
        return Collections.max(table.schemas().stream()
                .map(schema -> rows.compare(original, table, schema.version()))
                .toList());
    }

    private static NamedRows rows(long a, long b) {
        return new NamedRows(schema -> decode(a, b, schema));
    }

    private static ColumnBatch decode(long a, long b, Schema schema) {
        Map<String, Long> values = Map.of("a", a, "b", b);
        return new BatchBuilder(schema.columns())
                .addRow(schema.columns().stream()
                        .map(column -> values.get(column.name()))
                        .toArray())
                .buildForWrite();
    }

    private static TableDefinition swappedAt(int latest) {
        return swapped(latest, version -> version == latest);
    }

    private static TableDefinition swapped(int latest, IntPredicate isSwapped) {
        return swapped(IntStream.rangeClosed(1, latest), isSwapped);
    }

    private static TableDefinition swapped(IntStream versions, IntPredicate isSwapped) {
        List<Schema> schemas = versions.mapToObj(version -> new Schema(
                        version,
                        List.of(
                                new Column(FIELD, isSwapped.test(version) ? "b" : "a", ColumnType.BIGINT, true),
                                new Column(FIELD + 1, isSwapped.test(version) ? "a" : "b", ColumnType.BIGINT, true)),
                        FIELD + 1))
                .toList();
        return new TableDefinition(1, "t", 1, 1, schemas, 0, 0, 0, List.of(), List.of());
    }
}
