package io.tidewater.spi.sql;

import io.tidewater.core.Deadline;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table in the {@code system} schema. */
public interface SystemTable {
    /** A column. {@code sqlType} may be a list type such as {@code TEXT[]}, whose values are Java lists. */
    record Field(String name, String sqlType) {}

    /** The name without {@code system.}. */
    String name();

    List<Field> fields();

    /** The rows that the caller may see, as Java values. It may block. */
    Stream<List<@Nullable Object>> rows(Access access, Deadline deadline);
}
