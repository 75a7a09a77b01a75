package io.tidewater.server.auth;

/**
 * All that the cluster keeps of a key, as JSON among the controller's credentials.
 *
 * @param id public, and part of the key's text
 * @param principal whose key it is; keys of one principal share their producers
 */
public record ApiKey(int format, String id, String principal, long createdMillis, Grants grants, KeyHashes hashes) {
    static final int FORMAT = 1;
}
