package io.tidewater.server.auth;

import io.tidewater.spi.sql.Access.Right;
import java.util.Set;

/**
 * The tables on which a key has each right. They go by ID, so a right follows its table through a rename and never
 * passes to a namesake. Admin includes the other two, and write does not include read.
 */
public record Grants(Set<Long> read, Set<Long> write, Set<Long> admin) {
    /** No table has this ID. */
    public static final long ALL_TABLES = 0;

    public Set<Long> tablesWith(Right right) {
        return switch (right) {
            case READ -> read;
            case WRITE -> write;
            case ADMIN -> admin;
        };
    }

    boolean allow(Right right, long tableId) {
        return covers(tablesWith(right), tableId) || covers(admin, tableId);
    }

    private static boolean covers(Set<Long> tables, long tableId) {
        return tables.contains(ALL_TABLES) || tables.contains(tableId);
    }
}
