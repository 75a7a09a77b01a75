package io.tidewater.objects.policy;

import org.jspecify.annotations.Nullable;

/** One request failed. Unless it was refused, it may have been applied, or may be applied later. */
public final class AttemptFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    public enum Kind {
        /** The store asked for fewer requests. */
        THROTTLED,
        TIMED_OUT,
        /** A broken connection, or an error inside the store. */
        BROKEN,
        /** Trying again will not help until someone corrects the credentials, the bucket or the request. */
        REFUSED
    }

    private final Kind kind;

    public AttemptFailure(Kind kind, String message, @Nullable Throwable cause) {
        super(message, cause, false, false);
        this.kind = kind;
    }

    public Kind kind() {
        return kind;
    }
}
