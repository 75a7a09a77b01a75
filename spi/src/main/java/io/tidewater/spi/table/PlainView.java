package io.tidewater.spi.table;

import io.tidewater.core.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A named SELECT, which stores no rows. It is kept with the first table that it reads.
 *
 * @param id positive, drawn at random, and never used again
 * @param sources in lower case, the tables and views that it names. They are looked up at each read
 * @param formerTableId the table that it has left because that one's name passed to another, if any
 */
public record PlainView(
        long id,
        String name,
        String sql,
        List<String> sources,
        @Since(6) @Nullable Long formerTableId) {
    public PlainView(long id, String name, String sql, List<String> sources) {
        this(id, name, sql, sources, null);
    }

    public PlainView withFormerTable(@Nullable Long tableId) {
        return new PlainView(id, name, sql, sources, tableId);
    }
}
