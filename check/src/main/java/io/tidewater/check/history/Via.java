package io.tidewater.check.history;

/** The interface that a call went through. */
public enum Via {
    HTTP,
    /** The Java client, which chooses nodes and retries by itself. One call may be many requests. */
    NATIVE,
    POSTGRES,
    /** The REST catalog, and then the store. */
    ICEBERG
}
