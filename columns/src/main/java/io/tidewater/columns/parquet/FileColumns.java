package io.tidewater.columns.parquet;

import io.tidewater.core.schema.Column;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The columns of a new file, under the names that they have there. Those that no row has are left out only if there are very
 * many such cells, as when millions of narrow rows go to a wide table: pyiceberg lets a missing column pass some filters that a
 * null does not.
 *
 * @param filled the fields that the rows have
 * @param dropped the fields that the table no longer has. They stay for as long as rows have them, since older cuts read them
 */
record FileColumns(TableDefinition table, List<Column> all, BitSet filled, BitSet dropped) {
    private static final String DROPPED_PREFIX = "_tidewater_dropped_";

    /** Beyond this, the chunks of nulls alone could fill a footer. */
    private static final long MAX_ABSENT_CELLS = 512 << 20;

    /** @param fields those that the rows have */
    static FileColumns of(TableDefinition table, BitSet fields, long rowCount) {
        if (fields.length() - 1 > table.schema().lastFieldId()) {
            throw new IllegalStateException("Rows have a column that this node has not yet heard of");
        }
        long absent = table.schema().columns().stream()
                .filter(column -> !fields.get(column.fieldId()))
                .count();
        boolean hasAll = absent * rowCount <= MAX_ABSENT_CELLS;
        List<Column> all = new ArrayList<>(List.of(Column.PARTITION, Column.POSITION));
        Set<String> names = new HashSet<>();
        table.schema().columns().forEach(column -> names.add(column.name()));
        BitSet dropped = (BitSet) fields.clone();
        dropped.clear(0, Column.FIRST_USER_FIELD_ID);
        for (Column column : table.schema().columns()) {
            int fieldId = column.fieldId();
            dropped.clear(fieldId);
            if (hasAll || fields.get(fieldId) || !column.nullable() || isIndexed(table, fieldId)) {
                // pyiceberg takes a dot in a file's column name for a path. Iceberg's own writers escape it in this
                // way.
                String name =
                        column.name().contains(".") ? unused(column.name().replace(".", "_x2E"), names) : column.name();
                all.add(new Column(fieldId, name, column.type(), column.nullable()));
            }
        }
        dropped.stream().forEach(fieldId -> {
            Column last = Column.lastIn(table.schemas(), fieldId).orElseThrow();
            all.add(new Column(fieldId, unused(DROPPED_PREFIX + fieldId, names), last.type(), true));
        });
        return new FileColumns(table, List.copyOf(all), fields, dropped);
    }

    /** Those that batches have. */
    List<Column> ofUser() {
        return all.subList(2, all.size());
    }

    /** Whether a field's pages always get bounds. */
    static boolean isIndexed(TableDefinition table, int fieldId) {
        return fieldId == table.keyFieldId() || fieldId == table.timeFieldId() || table.isClusteredBy(fieldId);
    }

    private static String unused(String name, Set<String> taken) {
        return taken.add(name) ? name : unused(name + "_", taken);
    }
}
