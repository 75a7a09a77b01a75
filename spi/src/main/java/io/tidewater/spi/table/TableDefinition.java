package io.tidewater.spi.table;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A table with all that hangs on it.
 *
 * @param id positive, drawn at random, and never used again
 * @param revision rises with every change to this record
 * @param schemas every version, oldest first, since old cuts are read under theirs
 * @param timeFieldId the TIMESTAMP, TIMESTAMPTZ or DATE column that orders history, or {@link #NO_FIELD}
 * @param keyFieldId the column that lookups go by, or {@link #NO_FIELD}
 * @param retentionMillis how long rows are kept, by the time column; 0 keeps them for ever
 * @param dropped if not null, the table has no name and no client can reach it, but it keeps its logs, files and stages
 */
public record TableDefinition(
        long id,
        String name,
        long revision,
        int partitionCount,
        List<Schema> schemas,
        int timeFieldId,
        int keyFieldId,
        long retentionMillis,
        List<ViewDefinition> views,
        List<IndexDefinition> indexes,
        List<PlainView> plainViews,
        @Nullable Dropped dropped) {
    public static final int NO_FIELD = 0;

    /** The times are by the wall clock. The table is erased once a majority of clocks have passed {@code untilMillis}. */
    public record Dropped(String by, long atMillis, long untilMillis) {}

    public TableDefinition {
        plainViews = Objects.requireNonNullElse(plainViews, List.of());
    }

    public TableDefinition(
            long id,
            String name,
            long revision,
            int partitionCount,
            List<Schema> schemas,
            int timeFieldId,
            int keyFieldId,
            long retentionMillis,
            List<ViewDefinition> views,
            List<IndexDefinition> indexes) {
        this(
                id,
                name,
                revision,
                partitionCount,
                schemas,
                timeFieldId,
                keyFieldId,
                retentionMillis,
                views,
                indexes,
                List.of(),
                null);
    }

    /** The next revision, which null brings back. */
    public TableDefinition withDropped(@Nullable Dropped value) {
        return new TableDefinition(
                id,
                name,
                revision + 1,
                partitionCount,
                schemas,
                timeFieldId,
                keyFieldId,
                retentionMillis,
                views,
                indexes,
                plainViews,
                value);
    }

    public TableDefinition withPlainViews(List<PlainView> value) {
        return new TableDefinition(
                id,
                name,
                revision + 1,
                partitionCount,
                schemas,
                timeFieldId,
                keyFieldId,
                retentionMillis,
                views,
                indexes,
                value,
                dropped);
    }

    public Optional<PlainView> findPlainView(String viewName) {
        return plainViews.stream()
                .filter(view -> view.name().equalsIgnoreCase(viewName))
                .findFirst();
    }

    public boolean isLive() {
        return dropped == null;
    }

    public Schema schema() {
        return schemas.getLast();
    }

    public Schema schema(int version) {
        return schemas.get(version - 1);
    }

    public Optional<Column> timeColumn() {
        return schema().find(timeFieldId);
    }

    public Optional<Column> keyColumn() {
        return schema().find(keyFieldId);
    }
}
