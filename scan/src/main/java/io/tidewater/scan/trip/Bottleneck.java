package io.tidewater.scan.trip;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the node that most of the recent trips have waited for, such as one that has just started or that wrote a large merged
 * file. Crowded trips then read its files from their second copies, until it is last no more often than the others together. One
 * thread owns it.
 */
final class Bottleneck {
    private static final double WEIGHT_OF_NEWEST = 1.0 / 16;
    private static final double MOST = 0.6;
    private static final double NEGLIGIBLE = 0.01;

    /** By node, the share of recent trips in which it answered last. */
    private final Map<String, Double> shares = new HashMap<>();

    void noteLast(String node) {
        shares.replaceAll((_, share) -> share * (1 - WEIGHT_OF_NEWEST));
        shares.values().removeIf(share -> share < NEGLIGIBLE);
        shares.merge(node, WEIGHT_OF_NEWEST, Double::sum);
    }

    @Nullable
    String node() {
        for (Map.Entry<String, Double> share : shares.entrySet()) {
            if (share.getValue() > MOST) {
                return share.getKey();
            }
        }
        return null;
    }
}
