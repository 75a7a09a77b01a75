package io.tidewater.spi.sql;

/** A text such as {@code \x0102}. It is PostgreSQL's bytes where it becomes or meets a BLOB, and text elsewhere. */
public record BytesText(String given) {
    @Override
    public String toString() {
        return given;
    }
}
