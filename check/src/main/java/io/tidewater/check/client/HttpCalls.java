package io.tidewater.check.client;

import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE_TIME;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Call.Failure;
import io.tidewater.check.history.RecordedHistory;
import io.tidewater.check.history.Via;
import io.tidewater.check.testbed.Testbed;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends one request to one process, once. */
public final class HttpCalls implements Sql, AutoCloseable {
    /** How much longer than its {@code timeout_ms} a node is given to answer. */
    public static final long SLACK_MILLIS = 1_000;

    private static final int CLIENTS = 7;
    private static final ObjectMapper JSON =
            new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

    /** @param body the answer or, if the call failed, its {@code error} object */
    public record Reply(Call call, JsonNode body) {}

    /** Each has one selector thread, which thousands of producers would keep busier than the nodes. */
    private final List<HttpClient> clients;

    private final Testbed testbed;
    private final RecordedHistory history;
    private final @Nullable String key;

    public HttpCalls(Testbed testbed, RecordedHistory history) {
        this(
                Stream.generate(() -> HttpClient.newBuilder()
                                .version(HttpClient.Version.HTTP_1_1)
                                .executor(Executors.newVirtualThreadPerTaskExecutor())
                                .build())
                        .limit(CLIENTS)
                        .toList(),
                testbed,
                history,
                testbed.adminKey());
    }

    private HttpCalls(List<HttpClient> clients, Testbed testbed, RecordedHistory history, @Nullable String key) {
        this.clients = clients;
        this.key = key;
        this.testbed = testbed;
        this.history = history;
    }

    /** It shares this one's connections, and needs no closing. */
    public HttpCalls withKey(String other) {
        return new HttpCalls(clients, testbed, history, other);
    }

    public Reply get(String process, String path, long patienceMillis) {
        return send(process, request(process, path), patienceMillis);
    }

    /** Empty unless the process answers with a page. */
    public Optional<String> page(String process, String path) {
        HttpRequest request = request(process, path)
                .timeout(Duration.ofMillis(TIMEOUT_MILLIS))
                .build();
        try {
            HttpResponse<String> response = clients.getFirst().send(request, HttpResponse.BodyHandlers.ofString());
            return Optional.of(response.body()).filter(_ -> response.statusCode() == 200);
        } catch (IOException _) {
            return Optional.empty();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException();
        }
    }

    public Reply put(String process, String path, String body, long patienceMillis) {
        return send(process, request(process, path).PUT(BodyPublishers.ofString(body)), patienceMillis);
    }

    public Reply post(String node, String path, Map<String, ?> arguments, long timeoutMillis) {
        Map<String, Object> body = new HashMap<>(arguments);
        body.put("timeout_ms", timeoutMillis);
        return post(node, path, "application/json", JSON.valueToTree(body).toString(), timeoutMillis + SLACK_MILLIS);
    }

    /** After {@code patienceMillis} it hangs up, whatever the node is doing. */
    public Reply post(String node, String path, String contentType, String body, long patienceMillis) {
        return send(
                node,
                request(node, path).header("Content-Type", contentType).POST(BodyPublishers.ofString(body)),
                patienceMillis);
    }

    @Override
    public Answer ask(String node, Question question) {
        Map<String, Object> arguments = new HashMap<>(Map.of(
                "sql",
                question.sql(),
                "params",
                question.parameters().stream()
                        .map(value -> value instanceof LocalDateTime time ? ISO_LOCAL_DATE_TIME.format(time) : value)
                        .toList(),
                "stale_ok",
                question.staleOk(),
                "after",
                Stream.ofNullable(question.after()).toList(),
                "at",
                question.atTokens()));
        if (question.since() != null) {
            arguments.put("since", List.of(question.since()));
        }
        if (question.withoutErased()) {
            arguments.put("without_erased", true);
        }
        if (question.changes()) {
            arguments.put("changes", true);
        }
        if (question.follow() != null) {
            arguments.put("follow", question.follow().text());
        }
        Reply reply = post(node, "/v1/sql", arguments, TIMEOUT_MILLIS);
        JsonNode body = reply.body();
        Set<Integer> behind = body.path("behind")
                .valueStream()
                .map(laggard -> laggard.path("partition").asInt())
                .collect(Collectors.toSet());
        return new Answer(reply.call(), body.path("rows"), body.path("cut").asText(), behind);
    }

    @Override
    public void close() {
        clients.forEach(HttpClient::shutdownNow);
    }

    private HttpRequest.Builder request(String process, String path) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(testbed.urlOf(process).resolve(path));
        return key == null || process.equals(Testbed.STORE)
                ? request
                : request.header("Authorization", "Bearer " + key);
    }

    private Reply send(String process, HttpRequest.Builder request, long patienceMillis) {
        long startMicros = history.nowMicros();
        HttpClient client = clients.get((int) (Thread.currentThread().threadId() % CLIENTS));
        var pending = client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
        Failure failure;
        JsonNode body = MissingNode.getInstance();
        try {
            HttpResponse<String> response = pending.get(patienceMillis, TimeUnit.MILLISECONDS);
            body = JSON.readTree(response.body());
            if (response.statusCode() == 200) {
                return new Reply(new Call(Via.HTTP, process, startMicros, null), body);
            }
            body = body.has("error") ? body.get("error") : body;
            failure = new Failure(
                    response.statusCode(),
                    body.path("code").asText(),
                    body.path("message").asText(body.toString()),
                    body.path("outcome").asText(),
                    body.path("retry_after_ms").isNumber()
                            && response.headers().firstValue("Retry-After").isPresent());
        } catch (ExecutionException | TimeoutException e) {
            failure = Failure.noAnswer(String.valueOf(e.getCause() == null ? e : e.getCause()));
        } catch (JsonProcessingException e) {
            failure = new Failure(0, "NOT_JSON", e.getOriginalMessage(), "", false);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException();
        } finally {
            pending.cancel(true);
        }
        return new Reply(new Call(Via.HTTP, process, startMicros, failure), body);
    }
}
