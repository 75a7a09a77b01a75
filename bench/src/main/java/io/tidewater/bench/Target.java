package io.tidewater.bench;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster to load.
 *
 * @param addresses native addresses of one or more nodes
 * @param storeUrl the stand-in object store, if its latency may be set
 */
public record Target(
        List<String> addresses,
        @Nullable String key,
        @Nullable URI storeUrl) {
    @Override
    public String toString() {
        return String.join(", ", addresses);
    }
}
