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
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** The HTTP client and JSON mapper of a command. */
public final class Http {
    public static final ObjectMapper JSON = new ObjectMapper(JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .build());

    private record Trust(boolean usesTls, @Nullable Path caFile) {}

    private static final Map<Trust, HttpClient> CLIENTS = new ConcurrentHashMap<>();

    private Http() {}

    /** {@code caFile} has the authorities to trust, if not the JDK's. */
    public static <T> HttpResponse<T> send(
            HttpRequest.Builder request, @Nullable Path caFile, HttpResponse.BodyHandler<T> body) throws IOException {
        try {
            HttpRequest built = request.build();
            return CLIENTS.computeIfAbsent(new Trust(built.uri().getScheme().equals("https"), caFile), Http::newClient)
                    .send(built, body);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The request was cancelled");
        }
    }

    /** An ending JVM waits 300 ms for any thread that is still watching sockets. */
    public static void closeClients() {
        CLIENTS.values().forEach(HttpClient::shutdownNow);
    }

    private static HttpClient newClient(Trust trust) {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(Duration.ofSeconds(5));
        if (!trust.usesTls()) {
            // The default context would load every cipher and authority first.
            builder.sslContext(new SSLContext(null, null, "none") {}).sslParameters(new SSLParameters());
        } else if (trust.caFile() != null) {
            builder.sslContext(Tls.forHttpClient(trust.caFile()));
        }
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
