package io.tidewater.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * What a process says of itself.
 *
 * @param status of the HTTP answer, or 0 if none came
 */
public record HealthResponse(int status, JsonNode body) {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    public static HealthResponse of(URI page, @Nullable Path caFile) {
        try {
            var reply = Http.send(
                    HttpRequest.newBuilder(page).timeout(TIMEOUT), caFile, HttpResponse.BodyHandlers.ofString());
            return new HealthResponse(reply.statusCode(), Http.parseLeniently(reply.body()));
        } catch (SSLException e) {
            return new HealthResponse(0, Api.object().put("waiting_for", "TLS failed: " + e.getMessage()));
        } catch (IOException _) {
            return new HealthResponse(0, MissingNode.getInstance());
        }
    }

    public boolean answers() {
        return status != 0;
    }

    public boolean serves() {
        return status == 200;
    }

    /** Empty once it serves. */
    public Optional<String> waitingFor() {
        if (serves()) {
            return Optional.empty();
        }
        String fallback = body.at("/error/message").asText(answers() ? "HTTP " + status : "no answer");
        return Optional.of(body.path("waiting_for").asText(fallback));
    }
}
