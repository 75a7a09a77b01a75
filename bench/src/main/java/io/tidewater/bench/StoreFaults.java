package io.tidewater.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives the stand-in store a workload's latency for a while. Faults that someone else has set are left alone. */
final class StoreFaults implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final Consumer<String> log;
    private final Thread onExit = new Thread(this::restore);
    private @Nullable URI url;
    private @Nullable JsonNode applied;

    StoreFaults(Consumer<String> log) {
        this.log = log;
    }

    synchronized void apply(@Nullable URI storeUrl, Map<String, Object> faults) {
        if (faults.isEmpty()) {
            return;
        }
        if (storeUrl == null) {
            log.accept("The store's URL is not known, so it keeps its own latency.");
            return;
        }
        url = storeUrl.resolve("/_faults");
        try {
            JsonNode present = exchange(url, null);
            if (present.isEmpty()) {
                exchange(url, JSON.writeValueAsString(faults));
                applied = exchange(url, null);
                Runtime.getRuntime().addShutdownHook(onExit);
            } else {
                log.accept("The store keeps the faults that it already has: " + present);
            }
        } catch (IOException e) {
            log.accept("The store keeps its own latency: " + e);
        }
    }

    @Override
    public synchronized void close() {
        if (applied != null) {
            restore();
            Runtime.getRuntime().removeShutdownHook(onExit);
        }
    }

    private synchronized void restore() {
        try {
            if (url != null && exchange(url, null).equals(applied)) {
                exchange(url, "{}");
            }
        } catch (IOException e) {
            log.accept("Cannot clear the store's latency at %s: %s".formatted(url, e));
        }
    }

    private static JsonNode exchange(URI url, @Nullable String replacement) throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder(url).timeout(TIMEOUT);
        if (replacement != null) {
            request.header("Content-Type", "application/json").PUT(HttpRequest.BodyPublishers.ofString(replacement));
        }
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpResponse<String> response = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
            if (response.statusCode() / 100 != 2) {
                throw new IOException("%s answered %s: %s".formatted(url, response.statusCode(), response.body()));
            }
            return JSON.readTree(response.body());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("Interrupted", e);
        }
    }
}
