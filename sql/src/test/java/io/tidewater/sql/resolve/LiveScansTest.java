package io.tidewater.sql.resolve;

import io.tidewater.core.Cut;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.testing.MemoryTables;
import io.tidewater.sql.testing.SqlFixture;
import io.tidewater.sql.testing.SqlScript;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads of tables with dead rows, which no stage has listed. */
class LiveScansTest {
    @Test
    void replacedAndDeletedRowsAreLeftOut(@TempDir Path directory) throws IOException {
        try (SqlFixture fixture = new SqlFixture(directory, Map.of())) {
            SqlScript.check(
                    "dead-rows.sql",
                    fixture,
                    SqlDialect.DUCKDB,
                    Map.of("HIDE", rest -> hide(fixture.tables(), rest.split(" ", 3))));
        }
    }

    /** Leaves what a DELETE that keeps its condition does. The words are a table, a column, and the rest of a comparison. */
    private static List<String> hide(MemoryTables tables, String[] words) {
        TableDefinition table = tables.state().findTable(words[0]).orElseThrow().definition();
        int fieldId = table.schema().find(words[1]).orElseThrow().fieldId();
        Cut cut = tables.cut(table.id());
        Deletion deletion = new Deletion(
                cut.schemaVersion() + 1,
                LongStream.of(cut.positions()).boxed().toList(),
                Deletion.nameOf(fieldId) + " " + words[2],
                List.of(fieldId),
                Long.MAX_VALUE);
        tables.define(table.withDeletion(deletion.asPlain()));
        return List.of();
    }
}
