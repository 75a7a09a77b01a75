package io.tidewater.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Calls a cluster over HTTP, through a node that serves. It never repeats a request, since that might repeat a write.
 *
 * @param caFile the authorities to trust for HTTPS, if not the JDK's
 * @param timeoutMillis what the node is given for each call
 */
public record Api(
        List<URI> nodes, @Nullable String key, @Nullable Path caFile, long timeoutMillis) {
    /** Time for the node's own TIMEOUT error, which says more, to arrive first. */
    private static final long GRACE_MILLIS = 5_000;

    private static final int MAX_ERROR_BYTES = 1 << 20;

    public static String tablePath(String table) {
        return "/v1/tables/" + URLEncoder.encode(table, UTF_8).replace("+", "%20");
    }

    public static ObjectNode object() {
        return Http.JSON.createObjectNode();
    }

    public JsonNode get(String path) throws IOException {
        return read(send(HttpRequest.newBuilder(
                choose().resolve(path + (path.contains("?") ? "&" : "?") + "timeout_ms=" + timeoutMillis))));
    }

    public JsonNode post(String path, ObjectNode body) throws IOException {
        return read(postForStream(path, body));
    }

    /** The caller closes the answer's body. */
    public HttpResponse<InputStream> postForStream(String path, ObjectNode body) throws IOException {
        String json = body.deepCopy().put("timeout_ms", timeoutMillis).toString();
        return send(HttpRequest.newBuilder(choose().resolve(path))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(json)));
    }

    /** The first node that serves, or else one that can at least say why it does not. */
    public URI choose() {
        URI fallback = null;
        String hint = "Is the cluster up?";
        for (URI node : nodes) {
            HealthResponse health = healthOf(node);
            if (health.serves()) {
                return node;
            }
            fallback = health.answers() ? node : fallback;
            hint = health.body().path("waiting_for").asText(hint);
        }
        if (fallback == null) {
            throw new UnreachableException("No node answers at " + nodes + ". " + hint);
        }
        return fallback;
    }

    public HealthResponse healthOf(URI node) {
        return HealthResponse.of(node.resolve("/health"), caFile);
    }

    /** Leaves the key out. */
    @Override
    public String toString() {
        return nodes.toString();
    }

    private HttpResponse<InputStream> send(HttpRequest.Builder request) throws IOException {
        if (key != null) {
            request.header("Authorization", "Bearer " + key);
        }
        var reply = Http.send(
                request.timeout(Duration.ofMillis(timeoutMillis + GRACE_MILLIS)),
                caFile,
                _ -> HttpResponse.BodySubscribers.<InputStream, InputStream>mapping(
                        HttpResponse.BodySubscribers.ofInputStream(),
                        body -> new WatchedBody(body, timeoutMillis + GRACE_MILLIS)));
        if (reply.statusCode() != 200) {
            try (InputStream body = reply.body()) {
                throw new ApiException(reply.statusCode(), new String(body.readNBytes(MAX_ERROR_BYTES), UTF_8));
            }
        }
        return reply;
    }

    private static JsonNode read(HttpResponse<InputStream> reply) throws IOException {
        try (InputStream body = reply.body()) {
            return Http.JSON.readTree(body);
        }
    }
}
