package io.tidewater.server.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.ProducerSequence;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.wire.Empty;
import io.tidewater.server.format.JsonResult;
import io.tidewater.server.format.RowFormat;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.HttpRoutes;
import io.tidewater.server.http.Json;
import io.tidewater.server.http.RequestArguments;
import io.tidewater.server.parameters.ClientParameters;
import io.tidewater.server.service.Services;
import io.tidewater.spi.log.LateWrites;
import io.tidewater.spi.sql.PageResult;
import io.tidewater.spi.sql.SqlResult;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one statement and streams its result. */
public final class SqlEndpoint {

    /** A short read's rows up to this size are formatted on the connection's thread. */
    private static final int PROMPT_BYTES = 32 << 10;

    private final Services services;
    private final StatementTickets tickets;

    public SqlEndpoint(Services services, StatementTickets tickets, HttpRoutes routes) {
        this.tickets = tickets;
        this.services = services;
        routes.addPrompt("POST", "/v1/sql", this::begin);
    }

    private CompletableFuture<HttpRoutes.Reply> begin(Exchange exchange) throws IOException {
        RequestArguments arguments = RequestArguments.ofBody(
                exchange,
                "sql",
                "params",
                "after",
                "at",
                "since",
                "follow",
                "changes",
                "without_erased",
                "without_expired",
                "stale_ok",
                "level",
                "format",
                "producer",
                "sequence",
                "generation",
                "incarnation",
                "table_id");
        Deadline deadline = arguments.deadline();
        RowFormat format = formatOf(exchange, arguments);
        QueryRequest request = ClientParameters.bind(new QueryRequest(
                arguments.text("sql"),
                JsonParameters.read(arguments.list("params")),
                arguments.tokens("after"),
                arguments.tokens("at"),
                arguments.flag("stale_ok"),
                arguments.level(),
                deadline.remainingMillis(),
                arguments.tokens("since"),
                arguments.has("follow") ? Level.parse(arguments.text("follow")) : null,
                arguments.flag("changes"),
                arguments.flag("without_erased"),
                arguments.flag("without_expired"),
                sequenceOf(arguments)));
        LateWrites.requireTimeForStatement(exchange.heldMillis(), request.timeoutMillis());
        long beganNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(exchange.heldMillis());
        String ticket = exchange.header(StatementTickets.HEADER);
        return ticket == null
                ? run(request, beganNanos, format, exchange)
                : tickets.redeem(ticket, deadline).thenCompose(_ -> {
                    exchange.setHeader(StatementTickets.HEADER, StatementTickets.REDEEMED);
                    return run(request, beganNanos, format, exchange);
                });
    }

    private static @Nullable ProducerSequence sequenceOf(RequestArguments arguments) {
        if (Stream.of("producer", "sequence", "generation", "incarnation", "table_id")
                .noneMatch(arguments::has)) {
            return null;
        }
        return new ProducerSequence(
                arguments.text("producer"),
                arguments.number("sequence", Long.MAX_VALUE),
                arguments.has("generation") ? (int) arguments.number("generation", Integer.MAX_VALUE) : 0,
                arguments.has("incarnation") ? arguments.number("incarnation", Long.MAX_VALUE) : 0,
                Objects.requireNonNullElse(arguments.tableId(), 0L));
    }

    private CompletableFuture<HttpRoutes.Reply> run(
            QueryRequest request, long beganNanos, RowFormat format, Exchange exchange) {
        return services.shortReads()
                .answer(exchange.heldMillis() == 0 ? request : request.begunAt(beganNanos), exchange.access())
                .thenApply(page -> page.map(whole -> reply(exchange, format, whole))
                        .orElseGet(() -> execute(request.begunAt(beganNanos), exchange, format)));
    }

    private HttpRoutes.Reply execute(QueryRequest request, Exchange exchange, RowFormat format) {
        // Its arrays may have made it far larger than its body.
        exchange.memory().growTo(Services.heapBytes(request));
        return new HttpRoutes.Reply(
                true,
                () -> services.submit(
                                request,
                                exchange.access(),
                                exchange.memory(),
                                exchange.whenAbandoned(),
                                result -> stream(exchange, result, format))
                        .join());
    }

    private HttpRoutes.Reply reply(Exchange exchange, RowFormat format, QueryPage page) {
        long bytes = 0;
        for (ColumnBatch batch : page.batches()) {
            bytes += batch.sizeBytes();
        }
        if (bytes > PROMPT_BYTES || format == RowFormat.ARROW) {
            return new HttpRoutes.Reply(
                    true,
                    () -> services.workers()
                            .query(() -> stream(exchange, new PageResult(page), format))
                            .join());
        }
        return new HttpRoutes.Reply(false, () -> {
            ByteArrayOutputStream body = new ByteArrayOutputStream();
            PageResult result = new PageResult(page);
            format.write(result, body);
            countBehind(exchange, result.head());
            exchange.send(200, format.contentType(), body.toByteArray());
        });
    }

    private static Empty stream(Exchange exchange, SqlResult result, RowFormat format) {
        try (result) {
            exchange.whenAbandoned().thenRun(result::close);
            answer(exchange, result, format);
        } catch (IOException e) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The result could not be sent", e);
        }
        return Empty.VALUE;
    }

    private static void answer(Exchange exchange, SqlResult result, RowFormat format) throws IOException {
        if (result.isOfEdit()) {
            SqlResult.Change change = result.readChange();
            ObjectNode ack = Json.object()
                    .put("command", result.command())
                    .put("level", Level.DURABLE.label())
                    .put("rows", change.rows())
                    .put("token", change.token().toString());
            Json.send(exchange, 200, withCut(ack, result.head()));
            return;
        }
        WriteAck write = result.head().write();
        if (write != null) {
            Json.send(exchange, 200, withCut(Json.ack(write), result.head()));
            return;
        }
        countBehind(exchange, result.head());
        Exchange.Answer answer = exchange.stream(format.contentType());
        format.write(result, answer);
        answer.end();
    }

    private static ObjectNode withCut(ObjectNode ack, QueryPage.Head head) throws IOException {
        if (head.cut().cuts().isEmpty()) {
            return ack;
        }
        StringWriter behind = new StringWriter();
        try (JsonGenerator json = new JsonFactory().createGenerator(behind)) {
            JsonResult.writeLaggards(json, head.behind());
        }
        return ack.put("cut", head.cut().toString()).putRawValue("behind", new RawValue(behind.toString()));
    }

    /** CSV has no place for them in its body. */
    private static void countBehind(Exchange exchange, QueryPage.Head head) {
        if (!head.behind().isEmpty()) {
            exchange.setHeader("Tidewater-Behind", head.behind().size());
        }
    }

    private static RowFormat formatOf(Exchange exchange, RequestArguments arguments) {
        if (!arguments.has("format")) {
            String accepted = exchange.header(HttpHeaderNames.ACCEPT);
            return accepted == null
                    ? RowFormat.JSON
                    : RowFormat.ofMediaType(accepted).orElse(RowFormat.JSON);
        }
        return Arrays.stream(RowFormat.values())
                .filter(format -> format.name().equalsIgnoreCase(arguments.text("format")))
                .findFirst()
                .orElseThrow(() -> RequestArguments.invalid("'format' must be json, csv or arrow"));
    }
}
