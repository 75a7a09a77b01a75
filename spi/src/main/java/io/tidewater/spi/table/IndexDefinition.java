package io.tidewater.spi.table;

import java.util.Objects;

/** A search index on one TEXT column. Its ID is positive, drawn at random, and never used again. */
public record IndexDefinition(long id, String name, int fieldId, Stemming stemming) {
    public IndexDefinition {
        // Definitions stored before 0.3.0 do not say.
        stemming = Objects.requireNonNullElse(stemming, Stemming.NONE);
    }

    public String stageName() {
        return "index:" + name;
    }
}
