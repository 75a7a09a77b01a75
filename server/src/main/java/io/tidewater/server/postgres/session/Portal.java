package io.tidewater.server.postgres.session;

import io.tidewater.server.postgres.statement.Statement;
import io.tidewater.server.postgres.types.RowEncoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with its parameters, and its result once it has begun. A cursor is a portal with a name. */
public final class Portal {
    final PreparedQuery prepared;
    final List<@Nullable Object> parameters;

    /** The types of the parameters. */
    final List<Integer> oids;
    /** Which columns are binary, as {@link RowEncoder#spread} reads it. */
    final List<Boolean> formats;

    /** A simple query has no formats of its own, so there a BINARY cursor's count. */
    boolean isSimple;

    /** Whether it was declared BINARY. */
    boolean isBinaryCursor;

    /** Whether it was declared WITH HOLD. */
    boolean held;
    /** Whether the block that declared it has been committed, or there was none. */
    boolean committed;

    boolean done;
    long rowsSent;

    @Nullable
    RowCursor rows;

    public Portal(PreparedQuery prepared, List<@Nullable Object> parameters, List<Boolean> formats) {
        this(prepared, prepared.declaredOids, parameters, formats);
    }

    public Portal(
            PreparedQuery prepared, List<Integer> oids, List<@Nullable Object> parameters, List<Boolean> formats) {
        this.oids = oids;
        this.prepared = prepared;
        this.parameters = parameters;
        this.formats = formats;
    }

    /** For a statement of a simple query. */
    public static Portal ofSimple(Statement statement) {
        Portal portal = new Portal(new PreparedQuery(statement, List.of()), List.of(), List.of());
        portal.isSimple = true;
        return portal;
    }

    void close() {
        if (rows != null) {
            rows.close();
        }
    }
}
