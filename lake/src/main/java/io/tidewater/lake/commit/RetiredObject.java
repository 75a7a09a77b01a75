package io.tidewater.lake.commit;

import io.tidewater.lake.format.ObjectKeys;

/** An object that the table has stopped needing. No version below {@code firstVersion} named it. */
public record RetiredObject(String key, long firstVersion) {
    /** For an object of which only the name is known. */
    public static RetiredObject of(String key) {
        return new RetiredObject(key, ObjectKeys.version(key));
    }
}
