package io.tidewater.spi.table;

/** A search index on one TEXT column. Its ID is positive, drawn at random, and never used again. */
public record IndexDefinition(long id, String name, int fieldId) {
    public String stageName() {
        return "index:" + name;
    }
}
