package io.tidewater.lake.commit;

import io.tidewater.lake.format.Keys;

/** An object that the table has stopped needing. No version below {@code firstVersion} named it. */
public record Retired(String key, long firstVersion) {
    /** For an object of which only the name is known. */
    public static Retired of(String key) {
        return new Retired(key, Keys.version(key));
    }
}
