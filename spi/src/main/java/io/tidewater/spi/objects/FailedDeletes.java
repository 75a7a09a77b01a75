package io.tidewater.spi.objects;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The keys that a store refused to delete, as under a legal hold or a bucket policy. One of them must not keep any other
 * object, so callers go on, add these up, and report them at the end.
 *
 * @param reasons the store's own, by key
 */
public record FailedDeletes(Map<String, String> reasons) {
    public static final FailedDeletes NONE = new FailedDeletes(Map.of());

    public FailedDeletes plus(FailedDeletes more) {
        if (more.reasons.isEmpty()) {
            return this;
        }
        Map<String, String> both = new HashMap<>(reasons);
        both.putAll(more.reasons);
        return new FailedDeletes(both);
    }

    /** Those of the keys that are gone. */
    public List<String> removedOf(Collection<String> keys) {
        return keys.stream().filter(key -> !reasons.containsKey(key)).toList();
    }

    /** Fails with UNAVAILABLE, naming the first key, unless there are none. */
    public void requireNone() {
        reasons.entrySet().stream().min(Map.Entry.comparingByKey()).ifPresent(first -> {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "The object store refused to delete %s (%s)%s"
                            .formatted(
                                    first.getKey(),
                                    first.getValue(),
                                    reasons.size() == 1 ? "" : " and %s more".formatted(reasons.size() - 1)));
        });
    }
}
