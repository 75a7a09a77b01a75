package io.tidewater.server.write;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.table.TableDefinition;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds values for a dropped column whose name another has taken. A client's batch goes by field ID, and a drop alone stops no
 * producer. But these values would be acknowledged, and NULL under the name that their writer gave them.
 */
final class ReplacedColumns {
    private ReplacedColumns() {}

    /** For a batch that has passed {@code BatchCheck}. */
    static Optional<Problem> refusalOf(WriteRequest request, TableDefinition table) {
        if (table.schemas().size() == 1 || hasOnlyLiveColumns(request.batch(), table.schema())) {
            return Optional.empty();
        }
        BitSet live = new BitSet();
        table.schema().columns().forEach(column -> live.set(column.fieldId()));
        ColumnBatch batch = request.batch();
        return IntStream.range(0, batch.columnCount())
                .filter(index -> !live.get(batch.fieldId(index)) && hasValue(batch.column(index)))
                .mapToObj(index -> successorOf(batch.fieldId(index), request.columns(), table))
                .flatMap(Optional::stream)
                .findFirst()
                .map(column -> Problem.of(
                                ErrorCode.INVALID_ROW,
                                "These rows have values for a dropped column of %s, and another column is now called %s. Look the table up again, and send them with a new producer"
                                        .formatted(table.name(), column.name()))
                        .withOutcome(Outcome.NOT_WRITTEN));
    }

    /** Nearly every batch has the table's columns in the table's order, or some of them. False may be a false alarm. */
    private static boolean hasOnlyLiveColumns(ColumnBatch batch, Schema schema) {
        int count = batch.columnCount();
        int matched = 0;
        for (Column column : schema.columns()) {
            matched += matched < count && batch.fieldId(matched) == column.fieldId() ? 1 : 0;
        }
        return matched == count;
    }

    /** Names that the field had lost before the client looked the table up do not count. */
    private static Optional<Column> successorOf(int fieldId, int clientsColumns, TableDefinition table) {
        for (Schema schema : table.schemas().reversed()) {
            Optional<Column> dropped = schema.find(fieldId);
            Optional<Column> namesake = dropped.flatMap(column -> table.schema().find(column.name()));
            if (namesake.isPresent() || (dropped.isPresent() && schema.fingerprint() == clientsColumns)) {
                return namesake;
            }
        }
        return Optional.empty();
    }

    private static boolean hasValue(ColumnVector vector) {
        return IntStream.range(0, vector.rowCount()).anyMatch(row -> !vector.isNull(row));
    }
}
