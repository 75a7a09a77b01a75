package io.tidewater.cuts;

import io.tidewater.spi.stage.DerivedStages;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A stage of one table.
 *
 * @param derivedId the ID of a view or index, or 0 for a stage that every table has
 */
public record Stage(String name, long derivedId) {
    public static final Stage ACCEPTED = new Stage("accepted", 0);
    public static final Stage REPLICATED = new Stage("replicated", 0);
    /** The hot tier is the log, so a row can be queried the moment that it is replicated. */
    public static final Stage QUERYABLE = new Stage("queryable", 0);

    public static final Stage DURABLE = new Stage("durable", 0);

    /**
     * Its watermark is that of {@link #DURABLE}, since the Iceberg catalog publishes all that is durable before it answers. Only a table
     * that can have dead rows lists it. For any other, it is a second name of that stage.
     */
    public static final Stage PUBLISHED = new Stage("published", 0);

    /** Only a table with a primary key has it. */
    public static final Stage RESOLVED = new Stage("resolved", DerivedStages.RESOLVED_ID);

    public static List<Stage> allOf(TableDefinition table) {
        List<Stage> stages = new ArrayList<>(List.of(ACCEPTED, REPLICATED, QUERYABLE, DURABLE));
        if (table.primaryKey() != null) {
            stages.add(RESOLVED);
        }
        if (table.primaryKey() != null || table.mayHaveDeletedRows()) {
            stages.add(PUBLISHED);
        }
        table.views().forEach(view -> stages.add(new Stage(view.stageName(), view.id())));
        table.indexes().forEach(index -> stages.add(new Stage(index.stageName(), index.id())));
        return stages;
    }

    public static Optional<Stage> find(TableDefinition table, String name) {
        return allOf(table).stream()
                .filter(stage -> stage.name.equalsIgnoreCase(name))
                .findFirst()
                .or(() -> Optional.of(DURABLE).filter(_ -> PUBLISHED.name.equalsIgnoreCase(name)));
    }

    boolean isViewOrIndex() {
        return derivedId != 0 && !equals(RESOLVED);
    }

    /** Whether the log itself says how far this stage is. */
    boolean isInLog() {
        return derivedId == 0 && !isInCatalog();
    }

    /** Whether the boundary of the catalog's current version says so. */
    boolean isInCatalog() {
        return equals(DURABLE) || equals(PUBLISHED);
    }
}
