package io.tidewater.core;

/** Stable names for what went wrong. Messages carry the particulars. */
public enum ErrorCode {
    INVALID_SQL(400),
    INVALID_ROW(400),
    INVALID_TOKEN(400),
    INVALID_REQUEST(400),
    UNAUTHENTICATED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    SEQUENCE_GAP(409),
    SEQUENCE_REUSED(409),
    ALREADY_WRITTEN(409),
    FENCED(409),
    POSITION_LOST(410),
    CUT_EXPIRED(410),
    TOO_LARGE(413),
    OVERLOADED(429),
    /** A bug in Tidewater. */
    INTERNAL(500),
    UNAVAILABLE(503),
    /** The node asked does not lead the partition now. Only the native protocol shows it: find the leader again. */
    NOT_LEADER(503),
    TIMEOUT(504);

    private final int httpStatus;

    ErrorCode(int httpStatus) {
        this.httpStatus = httpStatus;
    }

    public int httpStatus() {
        return httpStatus;
    }

    /** Whether the same request may succeed later. */
    public boolean isTransient() {
        return this == OVERLOADED || this == UNAVAILABLE || this == NOT_LEADER || this == TIMEOUT;
    }
}
