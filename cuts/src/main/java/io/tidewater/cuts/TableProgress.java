package io.tidewater.cuts;

import io.tidewater.core.Cut;
import io.tidewater.core.Floors;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.Laggard;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.table.Edit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Every stage of one table, as collected from its leaders.
 *
 * @param schemaVersion no row up to any figure has a later one
 * @param changeCounts by leader, what to pass to {@link Stages#awaitChange}
 */
public record TableProgress(
        TablePlacement table, List<OfStage> stages, int schemaVersion, Floors floors, Map<String, Long> changeCounts) {
    /** A partition is named as behind once it lags by this much. */
    private static final int BEHIND_MILLIS = 1_000;

    private static final String HELD_UP = "it is held up; a key that may read the table is told why";

    /** Rows become durable in batches, so that stage lags by seconds when all is well. */
    private static final int DURABLE_BEHIND_MILLIS = 30_000;

    /**
     * One stage, by partition.
     *
     * @param positions {@code Watermarks.UNPROVEN} where there is no figure
     * @param reasons what the stage says holds it up; empty or null if nothing does
     * @param maxSchemaVersion the stage's cut has no later one
     * @param edits those that count at the stage's cut
     * @param lastEdit the last of those, once it has been looked up
     * @param editLag null unless it lacks what some edit has done
     */
    public record OfStage(
            Stage stage,
            long[] positions,
            int[] lagMillis,
            @Nullable String[] reasons,
            int maxSchemaVersion,
            int edits,
            @Nullable Edit lastEdit,
            @Nullable EditLag editLag) {
        static final int UNKNOWN_EDITS = -1;

        public OfStage(Stage stage, long[] positions, int[] lagMillis, @Nullable String[] reasons) {
            this(stage, positions, lagMillis, reasons, Integer.MAX_VALUE, 0, null, null);
        }

        OfStage through(Edit last) {
            return new OfStage(stage, positions, lagMillis, reasons, maxSchemaVersion, edits, last, editLag);
        }

        boolean isProven() {
            return edits != UNKNOWN_EDITS
                    && Arrays.stream(positions).noneMatch(position -> position == Watermarks.UNPROVEN);
        }

        OfStage withEdits(int count) {
            return new OfStage(stage, positions, lagMillis, reasons, maxSchemaVersion, count, null, editLag);
        }

        OfStage lacking(EditLag lag) {
            return new OfStage(stage, positions, lagMillis, reasons, maxSchemaVersion, edits, lastEdit, lag);
        }

        OfStage upToSchema(int version) {
            return new OfStage(stage, positions, lagMillis, reasons, version, edits, lastEdit, editLag);
        }

        OfStage unproven(String reason) {
            long[] none = new long[positions.length];
            Arrays.fill(none, Watermarks.UNPROVEN);
            @Nullable String[] why = reasons.clone();
            Arrays.setAll(why, at -> Objects.requireNonNullElse(why[at], "").isEmpty() ? reason : why[at]);
            return new OfStage(stage, none, lagMillis, why);
        }
    }

    /**
     * A stage's figure for the partition of the table's edits, whose number is the count of the others.
     *
     * @param position among the added rows, or {@code Watermarks.UNPROVEN}
     */
    public record EditLag(long position, int lagMillis, String reason) {
        public boolean isBehind() {
            return position == Watermarks.UNPROVEN || lagMillis >= BEHIND_MILLIS;
        }
    }

    TableProgress with(Stage stage, UnaryOperator<OfStage> change) {
        List<OfStage> changed = stages.stream()
                .map(each -> each.stage().equals(stage) ? change.apply(each) : each)
                .toList();
        return new TableProgress(table, changed, schemaVersion, floors, changeCounts);
    }

    /** Why a view or index fails can quote a row, so only those who may read the table are told. */
    public TableProgress shownTo(Access access) {
        return access.allows(Access.Right.READ, table.definition())
                ? this
                : new TableProgress(
                        table,
                        stages.stream().map(TableProgress::withoutRows).toList(),
                        schemaVersion,
                        floors,
                        changeCounts);
    }

    private static OfStage withoutRows(OfStage stage) {
        if (stage.stage().derivedId() == 0) {
            return stage;
        }
        @Nullable String[] reasons = stage.reasons().clone();
        for (int partition = 0; partition < reasons.length; partition++) {
            if (!Objects.requireNonNullElse(reasons[partition], "").isEmpty()) {
                reasons[partition] = HELD_UP;
            }
        }
        EditLag lag = stage.editLag();
        return new OfStage(
                stage.stage(),
                stage.positions(),
                stage.lagMillis(),
                reasons,
                stage.maxSchemaVersion(),
                stage.edits(),
                stage.lastEdit(),
                lag == null ? null : new EditLag(lag.position(), lag.lagMillis(), HELD_UP));
    }

    public Watermarks toWatermarks() {
        Map<String, Watermarks.Stage> byName = new LinkedHashMap<>();
        stages.forEach(stage ->
                byName.put(stage.stage().name(), new Watermarks.Stage(token(stage), stage.positions(), behind(stage))));
        return new Watermarks(byName);
    }

    /** Why a partition counts as behind, or null if it does not. */
    public @Nullable String whyBehind(OfStage stage, int partition) {
        String given = Objects.requireNonNullElse(stage.reasons()[partition], "");
        boolean durable = stage.stage().isInCatalog();
        if (stage.positions()[partition] == Watermarks.UNPROVEN) {
            return !given.isEmpty()
                    ? given
                    : durable
                            ? "its leader has not learned the current catalog version yet"
                            : "it is catching up on its leader";
        }
        if (stage.lagMillis()[partition] < (durable && given.isEmpty() ? DURABLE_BEHIND_MILLIS : BEHIND_MILLIS)) {
            return null;
        }
        return !given.isEmpty()
                ? given
                : "node %s is slow to %s"
                        .formatted(table.leader(partition), durable ? "seal and commit" : "process new rows");
    }

    private @Nullable Token token(OfStage stage) {
        return !stage.isProven()
                ? null
                : Token.of(List.of(new Cut(
                        table.definition().id(),
                        stage.lastEdit() == null
                                ? stage.positions()
                                : stage.lastEdit().extend(stage.positions()),
                        Math.min(schemaVersion, stage.maxSchemaVersion()),
                        floors,
                        stage.edits())));
    }

    /** Those without a figure come first, and then the worst. */
    public List<Laggard> behind(OfStage stage) {
        List<Laggard> laggards = new ArrayList<>();
        for (int partition = 0; partition < stage.positions().length; partition++) {
            String reason = whyBehind(stage, partition);
            if (reason != null) {
                laggards.add(new Laggard(table.definition().name(), partition, stage.lagMillis()[partition], reason));
            }
        }
        EditLag lag = stage.editLag();
        long[] positions = Arrays.copyOf(stage.positions(), stage.positions().length + 1);
        if (lag != null && lag.isBehind()) {
            int partition = stage.positions().length;
            positions[partition] = lag.position();
            laggards.add(new Laggard(table.definition().name(), partition, lag.lagMillis(), lag.reason()));
        }
        laggards.sort(Comparator.<Laggard, Boolean>comparing(
                        laggard -> positions[laggard.partition()] != Watermarks.UNPROVEN)
                .thenComparing(Comparator.comparingLong(Laggard::lagMillis).reversed()));
        return laggards;
    }
}
