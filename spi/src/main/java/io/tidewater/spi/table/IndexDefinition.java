package io.tidewater.spi.table;

import java.util.Objects;

/**
 * A search index on one TEXT column. Its ID is positive, drawn at random, and never used again.
 *
 * @param rebuilds how often rows were erased. Each time, its pieces get a new name in the store
 */
public record IndexDefinition(long id, String name, int fieldId, Stemming stemming, int rebuilds) {
    public IndexDefinition {
        // Definitions stored before 0.3.0 do not say.
        stemming = Objects.requireNonNullElse(stemming, Stemming.NONE);
    }

    public IndexDefinition(long id, String name, int fieldId, Stemming stemming) {
        this(id, name, fieldId, stemming, 0);
    }

    /** The same index, with none of its stored rows. */
    IndexDefinition rebuilt() {
        return new IndexDefinition(id, name, fieldId, stemming, rebuilds + 1);
    }

    public String stageName() {
        return "index:" + name;
    }
}
