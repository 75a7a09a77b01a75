package io.tidewater.server.auth;

import io.tidewater.spi.sql.Access.Right;
import java.util.Objects;
import java.util.Set;

/**
 * The tables on which a key has each right. They go by ID, so a right follows its table through a rename and never
 * passes to a later table of the same name. Admin includes the others. Delete and erase include read, since their
 * counts tell of the rows, and write does not. {@code read} can also have the IDs of views.
 */
public record Grants(Set<Long> read, Set<Long> write, Set<Long> delete, Set<Long> erase, Set<Long> admin) {
    /** No table has this ID. */
    public static final long ALL_TABLES = 0;

    public Grants {
        // Keys that 0.4.0 stored do not say.
        delete = Objects.requireNonNullElse(delete, Set.of());
        erase = Objects.requireNonNullElse(erase, Set.of());
    }

    public Set<Long> tablesWith(Right right) {
        return switch (right) {
            case READ -> read;
            case WRITE -> write;
            case DELETE -> delete;
            case ERASE -> erase;
            case ADMIN -> admin;
        };
    }

    boolean allow(Right right, long tableId) {
        return covers(tablesWith(right), tableId)
                || covers(admin, tableId)
                || (right == Right.READ && (covers(delete, tableId) || covers(erase, tableId)));
    }

    private static boolean covers(Set<Long> tables, long tableId) {
        return tables.contains(ALL_TABLES) || tables.contains(tableId);
    }
}
