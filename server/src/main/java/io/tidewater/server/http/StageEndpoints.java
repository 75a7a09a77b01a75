package io.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.server.format.JsonResult;
import io.tidewater.server.service.Services;
import io.tidewater.server.stage.Stages;
import io.tidewater.server.stage.TableProgress;
import io.tidewater.server.stage.TokenProgress;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Watermarks, their stream of changes, and waits. */
public final class StageEndpoints {
    /** A stream sends at most this often, however fast the watermarks move. */
    private static final long DEFAULT_INTERVAL_MILLIS = 100;
    /** A quiet stream says so this often, which also notices a leader that has gone silent. */
    private static final long HEARTBEAT_MILLIS = 2_000;

    private static final int MAX_STREAMS = 1_000;

    private final Services services;
    private final Semaphore streams = new Semaphore(MAX_STREAMS);

    public StageEndpoints(Services services, HttpRoutes routes) {
        this.services = services;
        routes.add("GET", "/v1/tables/*/watermarks", this::watermarks);
        routes.add("GET", "/v1/tables/*/watermarks/stream", this::follow);
        routes.add("POST", "/v1/wait", (exchange, _) -> await(exchange));
        routes.add("POST", "/v1/progress", (exchange, _) -> progress(exchange));
    }

    private void progress(Exchange exchange) throws IOException {
        Arguments arguments = Arguments.ofBody(exchange, "tokens");
        ObjectNode body = Json.object();
        var tables = body.putArray("tables");
        for (var asked :
                services.stages().progressOf(arguments.tokens("tokens"), exchange.access(), arguments.deadline())) {
            TokenProgress progress = asked.join();
            ObjectNode stages =
                    tables.addObject().put("table", progress.table()).putObject("stages");
            progress.waiting()
                    .forEach((stage, partitions) -> stages.putObject(stage).putPOJO("waiting", partitions));
        }
        Json.send(exchange, 200, body);
    }

    private void await(Exchange exchange) throws IOException {
        Arguments arguments = Arguments.ofBody(exchange, "tokens", "stage");
        if (!arguments.has("tokens")) {
            throw Arguments.invalid("'tokens' is required");
        }
        services.stages()
                .await(arguments.tokens("tokens"), arguments.text("stage"), exchange.access(), arguments.deadline())
                .join();
        Json.send(exchange, 200, Json.object().put("reached", true));
    }

    private void watermarks(Exchange exchange, List<String> names) throws IOException {
        Deadline deadline = Arguments.ofQuery(exchange).deadline();
        Watermarks watermarks = services.stages()
                .progress(tableId(exchange, names, deadline), deadline)
                .join()
                .toWatermarks();
        Exchange.Answer answer = exchange.stream("application/json");
        write(answer, watermarks, null);
        answer.end();
    }

    /** Server-sent events: first every stage in full, and then only what has changed. */
    private void follow(Exchange exchange, List<String> names) throws IOException {
        Arguments arguments = Arguments.ofQuery(exchange, "interval_ms");
        long intervalMillis = arguments.has("interval_ms")
                ? Math.max(10, arguments.number("interval_ms", 3_600_000))
                : DEFAULT_INTERVAL_MILLIS;
        Deadline end = arguments.has("timeout_ms") ? arguments.deadline() : Deadline.afterMillis(Long.MAX_VALUE);
        long tableId = tableId(exchange, names, end);
        if (!streams.tryAcquire()) {
            throw new TidewaterException(
                    ErrorCode.OVERLOADED, "This node already serves %d watermark streams".formatted(MAX_STREAMS));
        }
        try {
            exchange.setHeader("cache-control", "no-store");
            Exchange.Answer answer = exchange.stream("text/event-stream");
            Watermarks sent = null;
            do {
                TableProgress progress = services.stages()
                        .progress(tableId, Deadline.afterMillis(HEARTBEAT_MILLIS))
                        .join();
                Watermarks now = progress.toWatermarks();
                sendEvent(answer, now, sent);
                sent = now;
                CompletableFuture<Void> pause = new CompletableFuture<Void>()
                        .completeOnTimeout(
                                null, Math.min(intervalMillis, end.remainingMillis()), TimeUnit.MILLISECONDS);
                // A figure can become provable without any stage moving, so one that is missing is asked for again.
                boolean settled = now.stages().values().stream().allMatch(stage -> stage.token() != null);
                pause.thenCompose(_ -> settled
                                ? services.stages().awaitChange(progress, end.atMostMillis(HEARTBEAT_MILLIS))
                                : pause)
                        .join();
            } while (!end.hasPassed() && !exchange.whenAbandoned().isDone());
            answer.end();
        } finally {
            streams.release();
        }
    }

    private static void sendEvent(Exchange.Answer answer, Watermarks now, @Nullable Watermarks sent)
            throws IOException {
        boolean whole =
                sent == null || !sent.stages().keySet().equals(now.stages().keySet());
        if (whole
                || now.stages().entrySet().stream()
                        .anyMatch(stage -> hasChanged(
                                stage.getValue(), requireNonNull(sent).stages().get(stage.getKey())))) {
            answer.write("event: %s\ndata: "
                    .formatted(whole ? "watermarks" : "changes")
                    .getBytes(UTF_8));
            write(answer, now, whole ? null : sent);
        } else {
            answer.write(":\n".getBytes(UTF_8));
        }
        answer.write('\n');
        answer.push();
    }

    private static boolean hasChanged(Watermarks.Stage now, Watermarks.@Nullable Stage before) {
        return before == null
                || !Arrays.equals(now.positions(), before.positions())
                || !now.behind().equals(before.behind());
    }

    private static void write(OutputStream out, Watermarks watermarks, @Nullable Watermarks since) throws IOException {
        JsonGenerator json = Json.MAPPER.createGenerator(out);
        json.writeStartObject();
        json.writeObjectFieldStart("stages");
        for (Map.Entry<String, Watermarks.Stage> entry : watermarks.stages().entrySet()) {
            Watermarks.Stage before = since == null ? null : since.stages().get(entry.getKey());
            if (hasChanged(entry.getValue(), before)) {
                json.writeObjectFieldStart(entry.getKey());
                writeStage(json, entry.getValue(), before);
                json.writeEndObject();
            }
        }
        json.writeEndObject();
        json.writeEndObject();
        json.writeRaw('\n');
        json.flush();
    }

    private static void writeStage(JsonGenerator json, Watermarks.Stage stage, Watermarks.@Nullable Stage before)
            throws IOException {
        json.writeStringField(
                "token", stage.token() == null ? null : stage.token().toString());
        json.writeFieldName("positions");
        if (before == null) {
            json.writeStartArray();
            for (long position : stage.positions()) {
                writePosition(json, position);
            }
            json.writeEndArray();
        } else {
            json.writeStartObject();
            for (int partition = 0; partition < stage.positions().length; partition++) {
                if (stage.positions()[partition] != before.positions()[partition]) {
                    json.writeFieldId(partition);
                    writePosition(json, stage.positions()[partition]);
                }
            }
            json.writeEndObject();
        }
        json.writeFieldName("behind");
        JsonResult.writeLaggards(json, stage.behind());
    }

    private static void writePosition(JsonGenerator json, long position) throws IOException {
        if (position == Watermarks.UNPROVEN) {
            json.writeNull();
        } else {
            json.writeNumber(position);
        }
    }

    private long tableId(Exchange exchange, List<String> names, Deadline deadline) {
        TableDefinition table =
                services.tables().byName(names.getFirst(), deadline).join().definition();
        Stages.requireAnyRight(exchange.access(), table);
        return table.id();
    }
}
