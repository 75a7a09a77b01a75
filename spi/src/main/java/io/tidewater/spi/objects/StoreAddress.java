package io.tidewater.spi.objects;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A place in the object store, as a user names it.
 *
 * @param path a key or the start of one. It is empty or ends in a slash if it is a folder
 */
public record StoreAddress(String bucket, String path) {
    private static final String SCHEME = "s3://";
    private static final Pattern FORM = Pattern.compile("s3://([a-z0-9][a-z0-9._-]{1,254})(?:/(\\P{Cntrl}*))?");

    /** A server or a proxy could take these for the way to another folder. */
    private static final Pattern DETOUR = Pattern.compile("(^|/)\\.{0,2}/|(^|/)\\.{1,2}$|\\\\");

    public StoreAddress {
        if (DETOUR.matcher(path).find()) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    "%s%s/%s has a backslash, or a folder that is empty or named . or .."
                            .formatted(SCHEME, bucket, path));
        }
    }

    /** Whether the text is meant as one, and not as a local path. */
    public static boolean looksLike(String text) {
        return text.startsWith(SCHEME);
    }

    public static StoreAddress parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST, "'%s' is no address of the form s3://bucket/folder/".formatted(text));
        }
        return new StoreAddress(parts.group(1), Objects.requireNonNullElse(parts.group(2), ""));
    }

    public boolean isFolder() {
        return path.isEmpty() || path.endsWith("/");
    }

    public StoreAddress asFolder() {
        return isFolder() ? this : new StoreAddress(bucket, path + "/");
    }

    public StoreAddress resolve(String key) {
        return new StoreAddress(bucket, path + key);
    }

    /** Whether the other is this folder, or lies in it. */
    public boolean contains(StoreAddress other) {
        return bucket.equals(other.bucket) && other.path.startsWith(asFolder().path);
    }

    @Override
    public String toString() {
        return SCHEME + bucket + "/" + path;
    }
}
