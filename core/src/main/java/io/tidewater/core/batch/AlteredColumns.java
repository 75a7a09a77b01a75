package io.tidewater.core.batch;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType.Kind;
import io.tidewater.core.schema.Schema;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rule for columns that change under a writer: a value lands unchanged in the column that its writer named, or its batch is
 * refused. A renamed column is still that column, until another takes its name. Nulls lose nothing, and always pass.
 */
public final class AlteredColumns {
    private AlteredColumns() {}

    /**
     * Why a batch that was made under one schema cannot be written under a later one, as in "the column wh was dropped".
     *
     * @param batch has passed {@link BatchCheck} under either
     */
    public static Optional<String> find(ColumnBatch batch, Schema then, Schema now) {
        @Nullable Column[] live = byFieldId(now, now.lastFieldId());
        @Nullable Column[] named = then.version() == now.version() ? live : byFieldId(then, now.lastFieldId());
        for (int index = 0; index < batch.columnCount(); index++) {
            Column before = named[batch.fieldId(index)];
            Column after = live[batch.fieldId(index)];
            String change;
            if (before == null || after == null) {
                change = "was dropped";
            } else if (hasPassedOn(before.name(), after, now)) {
                change = "has given its name to another";
            } else if (after.type().kind() == Kind.DOUBLE
                    && batch.column(index).type().kind() == Kind.REAL) {
                change = "was widened after its values had been rounded to REAL";
            } else {
                continue;
            }
            if (hasValue(batch.column(index))) {
                return Optional.of((before == null ? "a column " : "the column " + before.name() + " ") + change);
            }
        }
        return Optional.empty();
    }

    private static @Nullable Column[] byFieldId(Schema schema, int lastFieldId) {
        @Nullable Column[] columns = new Column[lastFieldId + 1];
        for (Column column : schema.columns()) {
            columns[column.fieldId()] = column;
        }
        return columns;
    }

    private static boolean hasPassedOn(String name, Column column, Schema now) {
        return !name.equals(column.name())
                && now.find(name).filter(holder -> !holder.equals(column)).isPresent();
    }

    private static boolean hasValue(ColumnVector vector) {
        return IntStream.range(0, vector.rowCount()).anyMatch(row -> !vector.isNull(row));
    }
}
