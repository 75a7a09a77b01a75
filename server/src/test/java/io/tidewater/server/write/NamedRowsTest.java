package io.tidewater.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.WrittenBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.log.Original;
import io.tidewater.spi.table.TableDefinition;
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

        assertThat(repeats(ROWS, batch, table)).isTrue();
        assertThat(repeats(ROWS, ROWS.under(table.schema(latest - 1)), table)).isTrue();
        assertThat(repeats(MIRRORED, batch, table)).isFalse();
    }

    @Test
    void aBatchWithTheLastStampOfRelease030IsStillRepeated() {
        TableDefinition table = swappedAt(300);
        ColumnBatch stored = decode(2, 3, table.schema(280));
        stored.stamp(255);

        assertThat(repeats(ROWS, stored, table)).isTrue();
    }

    @Test
    void otherRowsAreNoRetryOfABatchOfTheFirstSchema() {
        TableDefinition table = swapped(3, version -> version == 2);
        ColumnBatch batch = ROWS.under(table.schema(1));

        assertThat(repeats(ROWS, batch, table)).isTrue();
        assertThat(repeats(MIRRORED, batch, table)).isFalse();
    }

    @Test
    void otherRowsAreNoRetryOfABatchOfTheFirstSchemaInARestoredBackup() {
        int restored = 32_000_000;
        TableDefinition table =
                swapped(IntStream.of(1, restored, restored + 1, restored + 2), version -> version == restored + 1);
        ColumnBatch batch = ROWS.under(table.schema(1));

        assertThat(repeats(ROWS, batch, table)).isTrue();
        assertThat(repeats(MIRRORED, batch, table)).isFalse();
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
                WrittenBatch written = new WrittenBatch(1, batch.checksum(), schemas);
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

        assertThat(repeats(ROWS, batch, table)).isTrue();
        assertThat(repeats(MIRRORED, batch, table)).isFalse();
    }

    @Test
    void aBatchOfAnEarlierReleaseWithoutAStampIsStillRepeated() {
        TableDefinition table = swappedAt(3);

        assertThat(repeats(ROWS, decode(2, 3, table.schema(1)), table)).isTrue();
    }

    /** A known issue with batches of earlier releases: this should be false, but the same checksum is that of the mirrored rows from before the swap. */
    @Test
    void expectedFailureOfOtherRowsAgainstABatchWithoutAStamp() {
        TableDefinition table = swappedAt(2);

        assertThat(repeats(MIRRORED, decode(2, 3, table.schema()), table)).isTrue();
    }

    private static boolean repeats(NamedRows rows, ColumnBatch written, TableDefinition table) {
        Original original = new Original(1, written.rowCount(), written.checksum());
        return table.schemas().stream().anyMatch(schema -> rows.repeat(original, table, schema.version()));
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
