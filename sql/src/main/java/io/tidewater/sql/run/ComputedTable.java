package io.tidewater.sql.run;

import io.tidewater.core.Deadline;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SystemTable;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A system table whose columns are declared as in CREATE TABLE. */
record ComputedTable(String name, String columns, BiFunction<Access, Deadline, Stream<List<@Nullable Object>>> source)
        implements SystemTable {
    @Override
    public List<Field> fields() {
        return Stream.of(columns.split(", ", -1))
                .map(column -> column.split(" ", 2))
                .map(parts -> new Field(parts[0], parts[1]))
                .toList();
    }

    @Override
    public Stream<List<@Nullable Object>> rows(Access access, Deadline deadline) {
        return source.apply(access, deadline);
    }
}
