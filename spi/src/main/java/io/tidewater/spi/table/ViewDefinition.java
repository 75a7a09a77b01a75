package io.tidewater.spi.table;

import io.tidewater.core.Since;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A materialized view of one table.
 *
 * @param id positive, drawn at random, and never used again
 * @param sql its SELECT
 * @param schemaVersion the table's schema that the SELECT's names refer to
 * @param layoutChanges how often its {@link #expiryBucket} has changed, rows were erased or a raise made it again. Each time, its pieces get a new name in the store
 * @param featureLevel the cluster's when the view was last made, or null below 6. Its pieces must agree, so it is always translated for that level
 * @param remadeIn if the raise to {@link #LEVEL} made it again, the first schema version of its table whose cuts were read with the new values
 */
public record ViewDefinition(
        long id,
        String name,
        String sql,
        int schemaVersion,
        int layoutChanges,
        @Since(6) @Nullable Integer featureLevel,
        @Since(7) @Nullable Integer remadeIn) {
    /** The pieces of a view from before this feature level may be wrong, or may lack a row without saying so. */
    public static final int LEVEL = 7;

    private static final int MIN_BUCKETS_RETAINED = 16;

    public ViewDefinition(long id, String name, String sql, int schemaVersion) {
        this(id, name, sql, schemaVersion, 0, null);
    }

    public ViewDefinition(
            long id, String name, String sql, int schemaVersion, int layoutChanges, @Nullable Integer featureLevel) {
        this(id, name, sql, schemaVersion, layoutChanges, featureLevel, null);
    }

    public ViewDefinition withSql(String other, int otherSchemaVersion) {
        return new ViewDefinition(id, name, other, otherSchemaVersion, layoutChanges, featureLevel, remadeIn);
    }

    /** The widest bucket of time that a table's retention allows a view's stored rows, or null if rows do not expire. */
    public static @Nullable ChronoUnit expiryBucket(long retentionMillis) {
        if (retentionMillis == 0) {
            return null;
        }
        Duration widest = Duration.ofMillis(retentionMillis).dividedBy(MIN_BUCKETS_RETAINED);
        return Stream.of(ChronoUnit.DAYS, ChronoUnit.HOURS)
                .filter(unit -> unit.getDuration().compareTo(widest) <= 0)
                .findFirst()
                .orElse(ChronoUnit.MINUTES);
    }

    /** The view once its table's retention has changed. */
    public ViewDefinition afterRetention(long oldMillis, long newMillis) {
        return expiryBucket(oldMillis) == expiryBucket(newMillis) ? this : rebuilt();
    }

    /** The same view, with none of its stored rows. */
    public ViewDefinition rebuilt() {
        return new ViewDefinition(id, name, sql, schemaVersion, layoutChanges + 1, featureLevel, remadeIn);
    }

    /** Whether it is of {@link #LEVEL} or later. */
    public boolean isCurrent() {
        return featureLevel != null && featureLevel >= LEVEL;
    }

    /** Whether the raise to {@link #LEVEL} makes it again. It keeps its stored rows only if they cannot be wrong. */
    boolean needsRemaking() {
        return !isCurrent() && !SimpleRollups.includes(sql);
    }

    /** The view at {@link #LEVEL}, from this schema version of its table on. */
    ViewDefinition madeCurrent(int version) {
        if (needsRemaking()) {
            return new ViewDefinition(id, name, sql, schemaVersion, layoutChanges + 1, LEVEL, version);
        }
        return isCurrent() ? this : new ViewDefinition(id, name, sql, schemaVersion, layoutChanges, LEVEL);
    }

    /** Whether it may have had other values when a cut of this schema version was read. */
    public boolean wasRemadeAfter(int version) {
        return remadeIn != null && version < remadeIn;
    }

    public String stageName() {
        return "view:" + name;
    }
}
