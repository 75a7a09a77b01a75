package io.tidewater.sql.testing;

import io.tidewater.core.Build;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.scan.engine.DuckEngine;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SqlResult;
import io.tidewater.spi.sql.SqlService;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.bulk.BulkServices;
import io.tidewater.sql.run.Coordinator;
import io.tidewater.sql.run.QueryReaders;
import io.tidewater.sql.statement.CommandParser;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.statement.TableDefinitions;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The SQL service on a real engine and {@link MemoryTables}, without a cluster. Its controller takes no change. */
public final class SqlFixture implements AutoCloseable {
    /** Whether the controller is out of reach. */
    public volatile boolean cutOff;

    /** How long it takes to tell its state. */
    public volatile long commitMillis;

    public volatile Runnable beforeRefresh = () -> {};

    private final LoopbackNode node;
    private final DuckEngine engine;
    private final MemoryTables tables;
    private final Coordinator sql;

    public SqlFixture(Path directory, Map<String, String> settings) throws IOException {
        node = new LoopbackNode("n1", directory, settings);
        engine = new DuckEngine(node.context());
        tables = new MemoryTables(engine);
        QueryReaders readers = new QueryReaders(() -> tables, tables, tables, null, null);
        sql = new Coordinator(
                node.context(),
                engine,
                controller(),
                readers,
                null,
                List.of(),
                new BulkServices(node.context(), engine, readers.catalog(), null, null));
    }

    public static QueryRequest request(String statement, int timeoutMillis, Object... parameters) {
        return new QueryRequest(
                statement, Arrays.asList(parameters), List.of(), List.of(), false, Level.REPLICATED, timeoutMillis);
    }

    public SqlService sql() {
        return sql;
    }

    public Engine engine() {
        return engine;
    }

    public MemoryTables tables() {
        return tables;
    }

    public TableDefinition create(String createTable) {
        TableDefinition table = TableDefinitions.create(
                (ParsedCommand.CreateTable) CommandParser.parse(createTable, Build.STABLE_LEVEL),
                tables.state().tables().size() + 1);
        tables.define(table);
        return table;
    }

    public void insert(String insert) {
        SqlService.Insertion rows = sql.evaluate(request(insert, 60_000), Access.ALL, new CompletableFuture<>());
        tables.write(rows.table(), rows.rows());
    }

    public List<List<Object>> rows(String statement, Access access, Object... parameters) {
        try (SqlResult result = sql.execute(request(statement, 60_000, parameters), access)) {
            List<ColumnBatch> batches = new ArrayList<>();
            for (ColumnBatch batch = result.next(); batch != null; batch = result.next()) {
                batches.add(batch);
            }
            return Results.rowsOf(batches);
        }
    }

    @Override
    public void close() {
        sql.close();
        engine.close();
        node.close();
    }

    private Cluster controller() {
        InvocationHandler handler = (_, method, _) -> switch (method.getName()) {
            case "state" -> tables.state();
            case "featureLevel" -> Build.STABLE_LEVEL;
            case "hearsController" -> !cutOff;
            case "refresh" -> {
                beforeRefresh.run();
                yield cutOff
                        ? noQuorum()
                        : new CompletableFuture<>()
                                .completeOnTimeout(tables.state(), commitMillis, TimeUnit.MILLISECONDS);
            }
            default -> noQuorum();
        };
        return (Cluster)
                Proxy.newProxyInstance(Cluster.class.getClassLoader(), new Class<?>[] {Cluster.class}, handler);
    }

    private static CompletableFuture<?> noQuorum() {
        return CompletableFuture.failedFuture(new TidewaterException(ErrorCode.UNAVAILABLE, "No quorum"));
    }
}
