package io.tidewater.bench.workload;

import io.tidewater.client.TidewaterClient;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster to load.
 *
 * @param addresses native addresses of one or more nodes
 * @param caFile the authorities to trust, if not the JDK's
 * @param storeUrl the stand-in object store, if its latency may be set
 */
public record Target(
        List<String> addresses,
        @Nullable String key,
        boolean usesTls,
        @Nullable Path caFile,
        @Nullable URI storeUrl) {
    public TidewaterClient.Builder newClient() {
        TidewaterClient.Builder builder = TidewaterClient.builder(addresses).key(key);
        return usesTls ? builder.tls(caFile) : builder;
    }

    @Override
    public String toString() {
        return String.join(", ", addresses);
    }
}
