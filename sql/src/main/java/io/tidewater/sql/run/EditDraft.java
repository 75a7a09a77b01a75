package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.spi.lake.ColumnBounds;
import java.util.function.Supplier;

/**
 * An attempt at an edit before it is judged.
 *
 * @param latest a fresh cut of the table, without start records
 * @param leastTime that of its new rows, in the unit of the time column
 * @param changesRows if not, it is only a read, which nothing can contradict
 * @param found finishes it, once it has passed
 */
record EditDraft(
        EditReading read,
        Cut latest,
        boolean addsRows,
        long leastTime,
        boolean changesRows,
        Supplier<Edits.Found> found) {
    static EditDraft of(EditReading read, Cut latest, Edits.Found found) {
        long leastTime = found.files().stream()
                .mapToLong(added -> added.file().bounds().stream()
                        .filter(bounds -> bounds.fieldId() == read.table().timeFieldId())
                        .mapToLong(bounds -> bounds.nullCount() == added.file().rowCount()
                                ? Long.MAX_VALUE
                                : ColumnBounds.number(bounds.lower(), Long.MIN_VALUE))
                        .findAny()
                        .orElse(Long.MIN_VALUE))
                .min()
                .orElse(Long.MAX_VALUE);
        boolean addsRows = !found.files().isEmpty();
        return new EditDraft(read, latest, addsRows, leastTime, addsRows || found.removesRows(), () -> found);
    }
}
