package io.tidewater.server.auth;

import io.tidewater.spi.sql.QueryQuota;
import org.jspecify.annotations.Nullable;

/**
 * All that the cluster keeps of a key, as JSON among the controller's credentials.
 *
 * @param id public, and part of the key's text
 * @param principal whose key it is; keys of one principal share their producers
 * @param limits null if its queries have none
 */
public record ApiKey(
        int format,
        String id,
        String principal,
        long createdMillis,
        Grants grants,
        KeyHashes hashes,
        QueryQuota.@Nullable Limits limits) {
    static final int PLAIN_FORMAT = 1;

    /** A release that knows no limits ignores such a key. */
    static final int LIMITED_FORMAT = 2;
}
