package io.tidewater.cli.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.tidewater.core.wire.Tls;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The HTTP client and JSON mapper of a command. */
public final class Http {
    public static final ObjectMapper JSON = new ObjectMapper(JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .build());

    private static final Map<Optional<Path>, HttpClient> CLIENTS = new ConcurrentHashMap<>();

    private Http() {}

    /** {@code caFile} has the authorities to trust, if not the JDK's. */
    public static <T> HttpResponse<T> send(
            HttpRequest.Builder request, @Nullable Path caFile, HttpResponse.BodyHandler<T> body) throws IOException {
        try {
            return CLIENTS.computeIfAbsent(Optional.ofNullable(caFile), Http::newClient)
                    .send(request.build(), body);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The request was cancelled");
        }
    }

    private static HttpClient newClient(Optional<Path> caFile) {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(Duration.ofSeconds(5));
        caFile.map(Tls::forHttpClient).ifPresent(builder::sslContext);
        return builder.build();
    }

    /** Whatever answers on a port may not be Tidewater. */
    static JsonNode parseLeniently(String text) {
        try {
            return JSON.readTree(text);
        } catch (JsonProcessingException _) {
            return MissingNode.getInstance();
        }
    }
}
