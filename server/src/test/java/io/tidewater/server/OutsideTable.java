package io.tidewater.server;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.InputFile;

/** A table as the REST catalog has handed it out. Iceberg's library matches its deletes to its files, and a plain DuckDB reads both. */
record OutsideTable(Function<String, byte[]> store, List<FileScanTask> tasks) {
    static OutsideTable load(InProcessCluster cluster, Function<String, byte[]> store, int node, String table) {
        JsonNode loaded = cluster.send(cluster.request(node, "/iceberg/v1/namespaces/default/tables/" + table))
                .ok();
        InMemoryFileIO files = new InMemoryFileIO() {
            @Override
            public InputFile newInputFile(String location) {
                return new InMemoryInputFile(location, store.apply(location));
            }
        };
        List<FileScanTask> tasks = new ArrayList<>();
        try (var planned = new BaseTable(
                        new StaticTableOperations(
                                loaded.get("metadata-location").asText(), files),
                        table)
                .newScan()
                .planFiles()) {
            planned.forEach(tasks::add);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new OutsideTable(store, tasks);
    }

    List<String> deleteFiles() {
        return tasks.stream()
                .flatMap(task -> task.deletes().stream())
                .map(DeleteFile::location)
                .toList();
    }

    /** The values of a whole-number column, in rising order. */
    List<Long> values(String column, Path scratch) throws IOException, SQLException {
        List<Long> values = new ArrayList<>();
        try (Connection duck =
                        DriverManager.getConnection("jdbc:duckdb:;threads=1;autoinstall_known_extensions=false");
                Statement statement = duck.createStatement()) {
            for (FileScanTask task : tasks) {
                StringBuilder sql =
                        new StringBuilder("SELECT %s FROM read_parquet('%s', file_row_number = true) WHERE true"
                                .formatted(column, copy(task.file().location(), scratch)));
                for (DeleteFile deletes : task.deletes()) {
                    sql.append(" AND file_row_number NOT IN (SELECT pos FROM read_parquet('%s') WHERE file_path = '%s')"
                            .formatted(
                                    copy(deletes.location(), scratch),
                                    task.file().location()));
                }
                try (ResultSet rows = statement.executeQuery(sql.toString())) {
                    while (rows.next()) {
                        values.add(rows.getLong(1));
                    }
                }
            }
        }
        return values.stream().sorted().toList();
    }

    private Path copy(String location, Path scratch) throws IOException {
        return Files.write(Files.createTempFile(scratch, "copy", ".parquet"), store.apply(location));
    }
}
