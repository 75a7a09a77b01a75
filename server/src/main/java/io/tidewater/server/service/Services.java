package io.tidewater.server.service;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.cuts.Stage;
import io.tidewater.cuts.Stages;
import io.tidewater.cuts.route.TableLookup;
import io.tidewater.lake.LakePart;
import io.tidewater.server.erase.ErasureService;
import io.tidewater.server.write.WriteGateway;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.node.RequestMemory;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.PageResult;
import io.tidewater.spi.sql.ShortReads;
import io.tidewater.spi.sql.SqlResult;
import io.tidewater.spi.sql.SqlService;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The services behind a node's interfaces. */
public record Services(
        Cluster cluster,
        TableLookup tables,
        WriteGateway writes,
        Stages stages,
        SqlService sql,
        ShortReads shortReads,
        RequestWorkers workers,
        ErasureService erasing,
        LakePart lake,
        OpenCalls calls) {
    private static final int VALUE_BYTES = 48;

    /** A wait has a place at each leader until its time is up, so a long one is made of turns, while its caller stays. */
    private static final long WAIT_TURN_MILLIS = 30_000;

    /**
     * Runs a statement by the general path, and gives its result to {@code reader} on a thread that may block. A read ends when
     * its caller goes away. Any other statement is carried out, since it may be half done.
     */
    public <T> CompletableFuture<T> submit(
            QueryRequest request,
            Access access,
            RequestMemory memory,
            CompletableFuture<?> abandoned,
            Function<SqlResult, T> reader) {
        return sql.submit(request, access, memory, abandoned, workers.statements(), reader);
    }

    /** About what a statement, its parameters and its tokens take while it waits and runs. */
    public static long heapBytes(QueryRequest request) {
        long bytes = 2L * request.sql().length();
        for (Object value : request.params()) {
            bytes += VALUE_BYTES
                    + (value instanceof String text
                            ? 2L * text.length()
                            : value instanceof byte[] blob ? blob.length : 0);
        }
        for (List<Token> tokens : List.of(request.after(), request.at(), request.since())) {
            for (Token token : tokens) {
                bytes += (long) VALUE_BYTES * token.marks().size();
                for (Cut cut : token.cuts()) {
                    bytes += VALUE_BYTES + 2L * Long.BYTES * cut.positions().length;
                }
            }
        }
        return bytes;
    }

    /** Waits for tokens to reach a stage, but not for long after the caller has gone. */
    public CompletableFuture<Void> await(
            List<Token> tokens, String stage, Access access, Deadline deadline, CompletableFuture<?> abandoned) {
        tokens.forEach(Token::requireHistory);
        CompletableFuture<Void> passed = awaitInTurns(tokens, stage, access, deadline, abandoned);
        return stage.equalsIgnoreCase(Stage.PUBLISHED.name())
                ? passed.thenCompose(_ -> publish(tokens, deadline, abandoned))
                : passed;
    }

    /** Once their rows are durable, has the tokens' tables made ready for the Iceberg catalog. */
    private CompletableFuture<Void> publish(List<Token> tokens, Deadline deadline, CompletableFuture<?> abandoned) {
        return CompletableFuture.allOf(ErasureService.versionsIn(tokens).keySet().stream()
                .map(tableId -> lake.whenPublished(tableId, deadline, abandoned))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> awaitInTurns(
            List<Token> tokens, String stage, Access access, Deadline deadline, CompletableFuture<?> abandoned) {
        Deadline turn = deadline.atMostMillis(WAIT_TURN_MILLIS);
        CompletableFuture<Void> reached = stage.equalsIgnoreCase(ErasureService.STAGE)
                ? erasing.await(tokens, stages, access, turn)
                : stages.await(tokens, stage, access, turn);
        return reached.exceptionallyCompose(failure -> {
            boolean goesOn = !turn.equals(deadline)
                    && turn.remainingMillis() < WAIT_TURN_MILLIS / 2
                    && !abandoned.isDone()
                    && TidewaterException.from(failure).code().isTransient();
            return goesOn
                    ? awaitInTurns(tokens, stage, access, deadline, abandoned)
                    : CompletableFuture.failedFuture(failure);
        });
    }

    /** Runs a statement by the quickest path. It blocks. */
    public SqlResult execute(QueryRequest request, Access access, CompletableFuture<?> cancel) {
        access.requireValid();
        long beganNanos = System.nanoTime();
        return Deadline.awaitWithoutLimit(shortReads.answer(request, access))
                .<SqlResult>map(PageResult::new)
                .orElseGet(() -> workers.await(() -> sql.execute(request.begunAt(beganNanos), access, cancel)));
    }
}
