package io.tidewater.objects.s3;

import io.tidewater.objects.policy.KeyBackoff;
import io.tidewater.objects.policy.StorePolicy;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.objects.ExternalStore;
import io.tidewater.spi.objects.ObjectStore;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;

/** Owns the connections and the policy of each endpoint in {@code store.url}. Making one sends no request. */
public final class StoreClient implements AutoCloseable {
    private final List<S3ObjectStore> endpoints = new ArrayList<>();
    private final StoreCredentials credentials;
    private final ObjectStore store;
    private final ExternalLocations locations;

    public StoreClient(Settings settings, Metrics metrics) {
        this(settings, metrics, _ -> {});
    }

    /** @param pace is given the size of each request that uploads a file which is not urgent, and may hold it back */
    public StoreClient(Settings settings, Metrics metrics, LongConsumer pace) {
        List<URI> urls = settings.get(StoreSettings.URL);
        int maxRequests = settings.get(StoreSettings.MAX_REQUESTS);
        long timeoutMillis = settings.get(StoreSettings.ATTEMPT_TIMEOUT);
        if (urls.isEmpty()) {
            throw new IllegalArgumentException("Set store.url");
        }
        if (maxRequests == 0 || timeoutMillis == 0) {
            throw new IllegalArgumentException("Settings store.max_requests and store.attempt_timeout cannot be 0");
        }
        StoreSettings.requireTlsBeyondLoopback(settings);
        locations = ExternalLocations.of(settings);
        credentials = new StoreCredentials(settings);
        LongAdder read = metrics.counter("store_read_bytes_total", "Bytes read from the store");
        LongAdder written = metrics.counter("store_written_bytes_total", "Bytes written to the store");
        for (URI url : urls) {
            S3Calls calls = new S3Calls(url, settings, credentials.provider());
            String labels = urls.size() == 1 ? "" : "{endpoint=\"" + endpoints.size() + "\"}";
            StorePolicy policy = new StorePolicy(maxRequests, timeoutMillis, calls::probe, metrics, labels);
            endpoints.add(new S3ObjectStore(
                    calls, policy, pace, new KeyBackoff(), read, written, ObjectStore.Priority.URGENT, false));
        }
        store = endpoints.size() == 1 ? endpoints.getFirst() : new ShardedStore(List.copyOf(endpoints));
    }

    public ObjectStore store() {
        return store;
    }

    /** Of several stand-ins, the first has the other buckets. */
    public ExternalStore external() {
        return folder -> {
            locations.require(folder);
            return endpoints.getFirst().external(folder);
        };
    }

    @Override
    public void close() {
        for (S3ObjectStore endpoint : endpoints) {
            endpoint.policy().close();
            endpoint.calls().close();
        }
        credentials.close();
    }
}
