package io.tidewater.cli.load;

import io.tidewater.core.schema.ColumnType;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a new table must know of a column that has values in a file after its first. Like columns of many files are equal, so
 * one stands for all.
 */
record LaterColumn(String name, List<Fit> fits) {
    /**
     * A type that the values plainly have.
     *
     * @param holds whether it takes them under the convention that their file would have by itself
     * @param question what must be asked before that is known
     */
    record Fit(
            ColumnType type,
            boolean isDeclaredWhole,
            boolean holds,
            @Nullable String question) {}

    boolean isNamed(String column) {
        return name.equalsIgnoreCase(column) || ColumnNames.areAlike(name, column);
    }

    boolean allows(ColumnType type) {
        return fits.stream().anyMatch(fit -> fit.type.fitsIn(type));
    }

    /** Whether a column of a type that another file declares would hold the values unchanged, or else refuse them. */
    boolean isKeptBy(ColumnType type) {
        return allows(type)
                || switch (type.kind()) {
                    case TEXT, BLOB -> true;
                    case INTEGER, BIGINT, DECIMAL ->
                        allows(ColumnType.BIGINT)
                                || allows(ColumnType.DOUBLE)
                                || fits.stream().anyMatch(fit -> fit.type.kind() == ColumnType.Kind.DECIMAL);
                    case REAL, DOUBLE -> fits.stream().anyMatch(Fit::isDeclaredWhole);
                    case TIMESTAMP, TIMESTAMPTZ ->
                        Stream.of(ColumnType.DATE, ColumnType.TIMESTAMP, ColumnType.TIMESTAMPTZ)
                                .anyMatch(this::allows);
                    case BOOLEAN, DATE, UUID -> false;
                };
    }

    /** Whether a type that they allow holds their values as each file spells them. It may ask. */
    static boolean areHeldAsSpelled(List<LaterColumn> columns, ColumnType type) throws IOException {
        for (LaterColumn column : columns) {
            for (Fit fit : column.fits) {
                if (fit.type.equals(type) && !fit.holds) {
                    if (fit.question != null) {
                        throw new IOException(fit.question);
                    }
                    return false;
                }
            }
        }
        return true;
    }
}
