package io.tidewater.spi.table;

import io.tidewater.core.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A named SELECT, which stores no rows. It is kept with the first table that it reads.
 *
 * @param id positive, drawn at random, and never used again
 * @param sources in lower case, the tables and views that it names. They are looked up at each read
 * @param formerTables the IDs of the tables that were renamed while it read them, the latest last
 */
public record PlainView(
        long id,
        String name,
        String sql,
        List<String> sources,
        @Since(6) @Nullable List<Long> formerTables) {
    public PlainView(long id, String name, String sql, List<String> sources) {
        this(id, name, sql, sources, null);
    }

    public PlainView withFormerTables(@Nullable List<Long> tableIds) {
        return new PlainView(id, name, sql, sources, tableIds);
    }
}
