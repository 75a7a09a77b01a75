package io.tidewater.spi.sql;

/**
 * A parameter whose text is a time with a word that the engine would drop or misread, such as PM. It stands for {@code meant} where a
 * statement wants a time, and is text elsewhere. As in PostgreSQL, a zone in {@code meant} does not count in a cast to TIMESTAMP.
 */
public record WordedText(String given, String meant) {
    @Override
    public String toString() {
        return given;
    }
}
