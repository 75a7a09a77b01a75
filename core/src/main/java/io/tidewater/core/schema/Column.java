package io.tidewater.core.schema;

/** A column. Its field ID identifies it in batches and files for good, whatever it is renamed to. */
public record Column(int fieldId, String name, ColumnType type, boolean nullable) {
    /** Every row has these two. They are stored in files, but not in batches. */
    public static final Column PARTITION = new Column(1, "_partition", ColumnType.INTEGER, false);

    public static final Column POSITION = new Column(2, "_position", ColumnType.BIGINT, false);
    public static final int FIRST_USER_FIELD_ID = 3;
}
