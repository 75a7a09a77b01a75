package io.tidewater.check.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Call.Failure;
import io.tidewater.check.history.Digest;
import io.tidewater.check.history.RecordedHistory;
import io.tidewater.check.history.Via;
import io.tidewater.check.testbed.Pause;
import io.tidewater.check.testbed.Testbed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.CloseableIterable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/**
 * An outside reader, for one thread. It loads a table from the REST catalog, plans it with Iceberg's library and reads
 * the files with a plain DuckDB. Files never change, so it reads each once.
 */
public final class Iceberg implements AutoCloseable {
    private static final String TABLES = "/iceberg/v1/namespaces/default/tables/";
    private static final String DUCKDB =
            "jdbc:duckdb:;threads=1;async_threads=0;autoinstall_known_extensions=false;autoload_known_extensions=false";

    /** @param digests by partition */
    public record Scan(Call call, Map<Integer, Digest> digests) {}

    private final HttpCalls http;
    private final RecordedHistory history;
    private final StoreFiles store;
    private final Connection duck;
    private Map<String, Map<Integer, Digest>> digestsByFile = Map.of();

    public Iceberg(Testbed testbed, HttpCalls http, RecordedHistory history) throws IOException {
        this.http = http;
        this.history = history;
        try {
            this.duck = DriverManager.getConnection(DUCKDB);
        } catch (SQLException e) {
            throw new IOException("DuckDB did not start", e);
        }
        this.store = new StoreFiles(testbed);
    }

    public Scan scan(String node, String table) {
        long startMicros = history.nowMicros();
        HttpCalls.Reply loaded = load(node, table);
        Failure failure = loaded.call().failure();
        try {
            if (failure == null) {
                return new Scan(new Call(Via.ICEBERG, node, startMicros, null), read(table, loaded.body()));
            }
            String code = loaded.body().path("type").asText(failure.code());
            failure = new Failure(failure.status(), code, failure.message(), "", failure.hinted());
        } catch (NoSuchKeyException e) {
            // The files of a snapshot may go once it has been replaced.
            failure = snapshotOf(load(node, table)).equals(snapshotOf(loaded))
                    ? new Failure(
                            404, "FILE_MISSING", "The current snapshot names a file that is gone: " + e, "", false)
                    : Failure.noAnswer(e.toString());
        } catch (SdkException e) {
            Pause.endIfInterrupted();
            failure = Failure.noAnswer(e.toString());
        } catch (RuntimeException e) {
            Pause.endIfInterrupted();
            throw e;
        }
        return new Scan(new Call(Via.ICEBERG, node, startMicros, failure), Map.of());
    }

    private HttpCalls.Reply load(String node, String table) {
        return http.get(node, TABLES + table, Sql.TIMEOUT_MILLIS);
    }

    private static JsonNode snapshotOf(HttpCalls.Reply loaded) {
        return loaded.body().at("/metadata/current-snapshot-id");
    }

    private Map<Integer, Digest> read(String table, JsonNode loaded) {
        TableMetadata metadata =
                TableMetadataParser.fromJson(loaded.path("metadata-location").asText(), loaded.path("metadata"));
        Map<String, Map<Integer, Digest>> current = new HashMap<>();
        Map<Integer, Digest> sum = new TreeMap<>();
        try (CloseableIterable<FileScanTask> tasks = new BaseTable(
                        new StaticTableOperations(metadata, store, null), table)
                .newScan()
                .planFiles()) {
            for (FileScanTask task : tasks) {
                String location = task.file().location();
                Map<Integer, Digest> known = digestsByFile.get(location);
                Map<Integer, Digest> digests = known == null ? digest(location) : known;
                current.put(location, digests);
                digests.forEach((partition, digest) -> sum.merge(partition, digest, Digest::plus));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        digestsByFile = current;
        return sum;
    }

    private Map<Integer, Digest> digest(String location) throws IOException {
        byte[] content = store.read(location);
        Path file = Files.write(Files.createTempFile("tidewater-check", ".parquet"), content);
        try (PreparedStatement statement =
                duck.prepareStatement("SELECT _partition, " + Digest.SQL + " FROM read_parquet(?) GROUP BY 1")) {
            statement.setString(1, file.toString());
            Map<Integer, Digest> digests = new HashMap<>();
            try (ResultSet rows = statement.executeQuery()) {
                while (rows.next()) {
                    digests.put(rows.getInt(1), new Digest(rows.getLong(2), rows.getLong(3), rows.getLong(4)));
                }
            }
            return digests;
        } catch (SQLException e) {
            throw new IOException("DuckDB cannot read " + location, e);
        } finally {
            Files.delete(file);
        }
    }

    @Override
    public void close() throws IOException {
        try (store) {
            duck.close();
        } catch (SQLException e) {
            throw new IOException(e);
        }
    }
}
