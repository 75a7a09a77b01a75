package io.tidewater.spi.sql;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.Locale;

/** What one caller may do. */
public interface Access {
    Access ALL = (_, _) -> true;

    enum Right {
        READ,
        WRITE,
        ADMIN
    }

    /** Views and indexes go by their table's name. The empty name stands for the cluster as a whole. */
    boolean allows(Right right, String table);

    default void require(Right right, String table) {
        if (!allows(right, table)) {
            throw new TidewaterException(
                    ErrorCode.FORBIDDEN,
                    "This key has no %s right on %s"
                            .formatted(right.name().toLowerCase(Locale.ROOT), table.isEmpty() ? "the cluster" : table));
        }
    }
}
