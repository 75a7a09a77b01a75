package io.tidewater.check.history;

/** The type of the main table's key column. */
public enum KeyType {
    BIGINT,
    TEXT;

    public Object valueOf(long meter) {
        return this == BIGINT ? meter : "zähler-" + meter;
    }
}
