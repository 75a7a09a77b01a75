package io.tidewater.kafka;

import org.apache.kafka.connect.errors.ConnectException;

/** A topic's name now belongs to another topic than the one that the table's rows came from. */
final class TopicReplacedException extends ConnectException {
    private static final long serialVersionUID = 1;

    private final String earlierId;

    TopicReplacedException(String earlierId, String message) {
        super(message);
        this.earlierId = earlierId;
    }

    String earlierId() {
        return earlierId;
    }
}
