package io.tidewater.core.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes can answer a lookup from their own memory, for any value of its key. It is a hint: every node takes every request.
 *
 * @param parameter the one that is the key, counted from 0
 * @param addresses by shard, its owners' native addresses. There are none if one node is as good as another
 */
public record KeyOwners(int parameter, List<List<String>> addresses) {
    public static final KeyOwners NONE = new KeyOwners(0, List.of());

    /** A prime, so that keys which are all multiples of ten or of sixteen still spread. */
    public static final int SPREAD = 1_021;

    public static int shardOf(long key, int shardCount) {
        return shardCount == 1 ? 0 : Math.floorMod(key, SPREAD) % shardCount;
    }

    /** For a statement that looks up this key when it has these values. */
    public static KeyOwners of(long key, List<@Nullable Object> params, List<List<String>> addresses) {
        for (int index = 0; index < params.size(); index++) {
            if (params.get(index) instanceof Number value && value.longValue() == key) {
                return new KeyOwners(index, addresses);
            }
        }
        return NONE;
    }

    public List<String> addressesFor(List<@Nullable Object> params) {
        return !addresses.isEmpty() && parameter < params.size() && params.get(parameter) instanceof Number key
                ? addresses.get(shardOf(key.longValue(), addresses.size()))
                : List.of();
    }
}
