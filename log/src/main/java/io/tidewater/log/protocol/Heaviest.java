package io.tidewater.log.protocol;

/** The largest parts of a backlog that are due to one producer and to one table. */
public record Heaviest(float producerBytes, float tableBytes) {
    static final Heaviest NONE = new Heaviest(0, 0);

    Heaviest max(Heaviest other) {
        return new Heaviest(Math.max(producerBytes, other.producerBytes), Math.max(tableBytes, other.tableBytes));
    }
}
