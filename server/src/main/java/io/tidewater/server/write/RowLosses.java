package io.tidewater.server.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a writer whether a table may have lost rows or values that it wrote earlier.
 *
 * @param lastRemoval the schema version of the latest DELETE, ERASE or replaced column, or 0
 * @param lastExpiry the count of retention floors, or 0 while retention would remove all their rows again
 * @param replacedColumns by name, the latest version from which a column lacks what was written under that name before
 */
public record RowLosses(int lastRemoval, long lastExpiry, Map<String, Integer> replacedColumns) {
    /** @param floors null if they are not known */
    public static RowLosses of(TableDefinition table, @Nullable Floors floors, long nowMillis) {
        Map<String, Integer> replaced = replacedColumnsOf(table);
        int lastStatement = Math.max(
                table.erasures().latest(),
                table.deletions().isEmpty() ? 0 : table.deletions().getLast().schemaVersion());
        boolean wouldExpireAgain = floors != null
                && table.retentionMillis() > 0
                && floors.highest() <= MILLISECONDS.toMicros(nowMillis - table.retentionMillis());
        return new RowLosses(
                replaced.values().stream().reduce(lastStatement, Math::max),
                wouldExpireAgain ? 0 : table.floorCount(),
                replaced);
    }

    /** Fails with INVALID_ROW unless each of the batch's names has meant the same column since an earlier version. */
    public static void requireSameColumns(ColumnBatch batch, Schema schema, List<Schema> all, int version) {
        Schema then =
                all.stream().filter(one -> one.version() <= version).toList().getLast();
        for (int index = 0; index < batch.columnCount(); index++) {
            Column now = schema.find(batch.fieldId(index)).orElseThrow();
            boolean isSame =
                    then.find(now.name()).filter(was -> keepsValues(was, now)).isPresent();
            if (!isSame && !IntStream.range(0, batch.rowCount()).allMatch(batch.column(index)::isNull)) {
                throw new TidewaterException(
                        ErrorCode.INVALID_ROW,
                        "Column %s has been replaced or widened since schema version %s"
                                .formatted(now.name(), version));
            }
        }
    }

    private static Map<String, Integer> replacedColumnsOf(TableDefinition table) {
        Map<String, Column> present = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        table.schema().columns().forEach(column -> present.put(column.name(), column));
        Map<String, Integer> replaced = new TreeMap<>();
        for (Schema schema : table.schemas()) {
            for (Column then : schema.columns()) {
                Column now = present.get(then.name());
                if (now != null && !keepsValues(then, now)) {
                    replaced.put(now.name(), schema.version() + 1);
                }
            }
        }
        return replaced;
    }

    private static boolean keepsValues(Column then, Column now) {
        return then.fieldId() == now.fieldId()
                && !(then.type().equals(ColumnType.REAL) && now.type().equals(ColumnType.DOUBLE));
    }
}
