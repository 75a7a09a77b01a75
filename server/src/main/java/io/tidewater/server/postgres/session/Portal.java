package io.tidewater.server.postgres.session;

import io.tidewater.server.postgres.types.RowEncoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with its parameters, and its result once it has begun. A cursor is a portal with a name. */
public final class Portal {
    final Prepared prepared;
    final List<@Nullable Object> parameters;
    /** Which columns are binary, as {@link RowEncoder#spread} reads it. */
    final List<Boolean> formats;

    /** Whether it was declared WITH HOLD. */
    boolean held;
    /** Whether the block that declared it has been committed, or there was none. */
    boolean committed;

    boolean done;
    long rowsSent;

    @Nullable
    Rows rows;

    public Portal(Prepared prepared, List<@Nullable Object> parameters, List<Boolean> formats) {
        this.prepared = prepared;
        this.parameters = parameters;
        this.formats = formats;
    }

    void close() {
        if (rows != null) {
            rows.close();
        }
    }
}
