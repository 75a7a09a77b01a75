package io.tidewater.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.KafkaBookmark;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.KafkaOffset;
import io.tidewater.core.protocol.KafkaToken;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.cuts.Stages;
import io.tidewater.cuts.TableProgress;
import io.tidewater.cuts.TokenProgress;
import io.tidewater.server.erase.ErasureService;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.HttpRoutes;
import io.tidewater.server.http.Json;
import io.tidewater.server.http.RequestArguments;
import io.tidewater.server.service.KafkaTokens;
import io.tidewater.server.service.Services;
import io.tidewater.server.service.TokenAdoption;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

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
        routes.add("POST", "/v1/tokens/adopt", (exchange, _) -> adopt(exchange));
        routes.add("POST", "/v1/tables/*/kafka-token", this::kafkaToken);
    }

    private void kafkaToken(Exchange exchange, List<String> names) throws IOException {
        RequestArguments arguments =
                RequestArguments.ofBody(exchange, "topic", "topic_id", "partition", "offset", "prefix", "principal");
        KafkaOffset record = new KafkaOffset(
                arguments.text("topic"),
                (int) arguments.number("partition", Integer.MAX_VALUE),
                arguments.number("offset", Long.MAX_VALUE),
                arguments.has("prefix") ? arguments.text("prefix") : KafkaBookmark.DEFAULT_PREFIX,
                arguments.has("principal") ? arguments.text("principal") : null,
                arguments.has("topic_id") ? arguments.text("topic_id") : null);
        var request = new KafkaOffset.Request(
                names.getFirst(), record, arguments.deadline().remainingMillis());
        KafkaToken found = KafkaTokens.await(services, request, exchange.access(), exchange.whenAbandoned())
                .join();
        Json.send(
                exchange,
                200,
                Json.object().put("token", found.token().toString()).put("topic_id", found.topicId()));
    }

    private void adopt(Exchange exchange) throws IOException {
        RequestArguments arguments = RequestArguments.ofBody(exchange, "token", "surviving_rows");
        Token adopted = new TokenAdoption(
                        services.stages(),
                        services.cluster().state().history().id(),
                        arguments.flag("surviving_rows"),
                        exchange.access(),
                        arguments.deadline())
                .adopt(Token.parse(arguments.text("token")));
        Json.send(exchange, 200, Json.object().put("token", adopted.toString()));
    }

    private void progress(Exchange exchange) throws IOException {
        RequestArguments arguments = RequestArguments.ofBody(exchange, "tokens");
        ObjectNode body = Json.object();
        var tables = body.putArray("tables");
        List<Token> tokens = arguments.tokens("tokens");
        tokens.forEach(Token::requireHistory);
        for (var asked : services.stages().progressOf(tokens, exchange.access(), arguments.deadline())) {
            TokenProgress progress = asked.join();
            Map<String, TokenProgress.OfStage> stages = new LinkedHashMap<>(progress.stages());
            services.cluster()
                    .state()
                    .findTable(progress.table())
                    .flatMap(table -> erasedProgress(tokens, table.definition()))
                    .ifPresent(erased -> stages.put(ErasureService.STAGE, erased));
            tables.addObject().put("table", progress.table()).putPOJO("stages", stages);
        }
        Json.send(exchange, 200, body);
    }

    /** Empty unless a token's cut has an ERASE. The stage has no watermark, so all partitions reach it together. */
    private Optional<TokenProgress.OfStage> erasedProgress(List<Token> tokens, TableDefinition table) {
        Erasures erasures = table.erasures();
        return tokens.stream()
                .flatMap(token -> token.cuts().stream())
                .filter(cut -> cut.tableId() == table.id())
                .map(Cut::schemaVersion)
                .max(Integer::compare)
                .filter(erasures::anyThrough)
                .map(version -> {
                    List<Integer> all =
                            IntStream.range(0, table.partitionCount()).boxed().toList();
                    if (erasures.hasUnscrubbedThrough(version) || isOldCopy(table)) {
                        return new TokenProgress.OfStage(all, List.of());
                    }
                    List<Integer> unproven = erasures.isScrubbedThrough(version) ? List.of() : all;
                    return new TokenProgress.OfStage(unproven, unproven);
                });
    }

    private boolean isOldCopy(TableDefinition table) {
        try {
            services.lake().requireRewritesOf(table);
            return false;
        } catch (TidewaterException _) {
            return true;
        }
    }

    private void await(Exchange exchange) throws IOException {
        RequestArguments arguments = RequestArguments.ofBody(exchange, "tokens", "stage");
        if (!arguments.has("tokens")) {
            throw RequestArguments.invalid("'tokens' is required");
        }
        services.await(
                        arguments.tokens("tokens"),
                        arguments.text("stage"),
                        exchange.access(),
                        arguments.deadline(),
                        exchange.whenAbandoned())
                .join();
        Json.send(exchange, 200, Json.object().put("reached", true));
    }

    private void watermarks(Exchange exchange, List<String> names) throws IOException {
        Deadline deadline = RequestArguments.ofQuery(exchange).deadline();
        TableProgress progress = services.stages()
                .progress(tableId(exchange, names, deadline), deadline)
                .join();
        Watermarks watermarks =
                services.stages().forClient(progress, exchange.access()).join();
        Exchange.Answer answer = exchange.stream("application/json");
        WatermarkJson.write(answer, watermarks, null);
        answer.end();
    }

    /** Server-sent events: first every stage in full, and then only what has changed. */
    private void follow(Exchange exchange, List<String> names) throws IOException {
        RequestArguments arguments = RequestArguments.ofQuery(exchange, "interval_ms");
        long intervalMillis = arguments.has("interval_ms")
                ? Math.max(10, arguments.number("interval_ms", 3_600_000))
                : DEFAULT_INTERVAL_MILLIS;
        Deadline end = arguments.has("timeout_ms") ? arguments.deadline() : Deadline.afterMillis(Long.MAX_VALUE);
        long tableId = tableId(exchange, names, end);
        if (!streams.tryAcquire()) {
            throw new TidewaterException(
                    ErrorCode.OVERLOADED, "This node already serves %s watermark streams".formatted(MAX_STREAMS));
        }
        try {
            exchange.setHeader("cache-control", "no-store");
            Exchange.Answer answer = exchange.stream("text/event-stream");
            WatermarkJson.Reading sent = null;
            do {
                TableProgress progress = services.stages()
                        .progress(tableId, Deadline.afterMillis(HEARTBEAT_MILLIS))
                        .join();
                Watermarks now =
                        services.stages().forClient(progress, exchange.access()).join();
                var reading = new WatermarkJson.Reading(
                        progress.stages().stream()
                                .map(TableProgress.OfStage::stage)
                                .collect(Collectors.toSet()),
                        now);
                WatermarkJson.writeEvent(answer, reading, sent);
                answer.push();
                sent = reading;
                if (isAbandonedWithin(exchange, Math.min(intervalMillis, end.remainingMillis()))) {
                    break;
                }
                // A figure can become provable without any stage moving, so one that is missing is asked for again.
                if (now.stages().values().stream().allMatch(stage -> stage.token() != null)) {
                    services.stages()
                            .awaitChange(progress, end.atMostMillis(HEARTBEAT_MILLIS))
                            .join();
                }
            } while (!end.hasPassed() && !exchange.whenAbandoned().isDone());
            answer.end();
        } finally {
            streams.release();
        }
    }

    private static boolean isAbandonedWithin(Exchange exchange, long millis) {
        try {
            exchange.whenAbandoned().get(millis, TimeUnit.MILLISECONDS);
            return true;
        } catch (TimeoutException _) {
            return false;
        } catch (InterruptedException | ExecutionException e) {
            throw TidewaterException.from(e);
        }
    }

    private long tableId(Exchange exchange, List<String> names, Deadline deadline) {
        TableDefinition table =
                services.tables().byName(names.getFirst(), deadline).join().definition();
        Stages.requireAnyRight(exchange.access(), table);
        return table.id();
    }
}
