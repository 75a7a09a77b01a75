package io.tidewater.sql.run;

import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The tables under which a statement is listed. Whoever may read them all may see its text and errors. Its parts have the same text, and so
 * share one listing. Any thread may call.
 */
final class QueryListing {
    private List<TableDefinition> tables = List.of();
    private boolean readsSystemTable;
    private boolean isIncomplete;

    /** Empty if only an admin may see it. A system table's rows are for the caller alone. */
    synchronized List<TableDefinition> tables() {
        return readsSystemTable || isIncomplete ? List.of() : tables;
    }

    synchronized void add(List<TableDefinition> more) {
        tables = Stream.concat(tables.stream(), more.stream()).distinct().toList();
    }

    /** Comes before the other tables are added. */
    synchronized void noteSystemTable() {
        readsSystemTable = true;
    }

    /** For a statement that finds its tables in several steps. It is listed under none until all have succeeded. */
    <T> T gather(Supplier<T> steps) {
        setIncomplete(true);
        T result = steps.get();
        setIncomplete(false);
        return result;
    }

    private synchronized void setIncomplete(boolean value) {
        isIncomplete = value;
    }
}
