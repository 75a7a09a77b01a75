package io.tidewater.spi.table;

import java.util.List;

/**
 * The table that a CREATE TABLE AS is still filling. It is stored as a dropped table, which no client can reach and which is erased
 * when its time is up. Its name holds a NUL character, which no SQL text can, so no UNDROP can bring it back. That holds also on nodes
 * that know nothing of this class.
 */
public final class StagingTables {
    private static final char SEPARATOR = '\0';

    private StagingTables() {}

    /**
     * The same revision of a new table, hidden. It has no retention, whose floors would change its revision.
     *
     * @param runId of the node that fills it
     */
    public static TableDefinition of(TableDefinition table, long runId, TableDefinition.Dropped expiry) {
        return new TableDefinition(
                table.id(),
                table.name() + SEPARATOR + runId,
                table.revision(),
                table.partitionCount(),
                table.schemas(),
                table.timeFieldId(),
                table.keyFieldId(),
                0,
                List.of(),
                List.of(),
                List.of(),
                0,
                false,
                expiry);
    }

    public static boolean isStaging(TableDefinition table) {
        return table.name().indexOf(SEPARATOR) >= 0;
    }

    public static boolean isFilledBy(TableDefinition table, long runId) {
        return table.name().endsWith(SEPARATOR + Long.toString(runId));
    }
}
