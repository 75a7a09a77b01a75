package io.tidewater.spi.table;

/**
 * The table that a CREATE TABLE AS is still filling. It is stored as a dropped table, which no client can reach and which is erased
 * when its time is up. Its name holds a NUL character, which no SQL text can, so no UNDROP can bring it back.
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
        return table.toBuilder()
                .name(table.name() + SEPARATOR + runId)
                .retentionMillis(0)
                .dropped(expiry)
                .build();
    }

    /** The first revision of a table whose rows an edit will give it. Nobody has read it yet, so that needs no schema version of its own. */
    public static TableDefinition openToEdits(TableDefinition table) {
        return table.toBuilder().editedFrom(table.schema().version()).build();
    }

    public static boolean isStaging(TableDefinition table) {
        return table.name().indexOf(SEPARATOR) >= 0;
    }

    public static boolean isFilledBy(TableDefinition table, long runId) {
        return table.name().endsWith(SEPARATOR + Long.toString(runId));
    }
}
