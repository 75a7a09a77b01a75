package io.tidewater.lake.catalog;

import java.util.List;

/** A pointer was not sent, or not sent again, because the store lacks objects that it leads to. */
public final class AbsentObjects extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient List<String> keys;

    AbsentObjects(String storeAddress, List<String> keys) {
        super("%s lacks %s (%s in all), which may have been uploaded to a copy of it"
                .formatted(storeAddress, keys.getFirst(), keys.size()));
        this.keys = keys;
    }

    public List<String> keys() {
        return keys;
    }
}
