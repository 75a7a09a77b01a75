package io.tidewater.kafka;

import org.apache.kafka.connect.errors.ConnectException;

/** Offsets that the table's rows came from now belong to other records, since the topic was made again or cut short. */
final class OffsetsReusedException extends ConnectException {
    private static final long serialVersionUID = 1;

    private final String markerId;

    OffsetsReusedException(String markerId, String message) {
        super(message);
        this.markerId = markerId;
    }

    /** The producer ID by which the cluster is told, so that it gives no token for them. */
    String markerId() {
        return markerId;
    }
}
