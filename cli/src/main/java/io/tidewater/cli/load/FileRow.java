package io.tidewater.cli.load;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One row of a file. It never changes, so rows can be checked and converted on other threads than the one that reads them.
 *
 * @param width a JSON row ends before the names that later rows bring
 * @param unit what {@code number} counts, for messages
 */
record FileRow(int width, Values values, IntFunction<RecordReader.Form> forms, String unit, long number) {
    interface Values {
        /** By the index of the column's name. */
        @Nullable
        String get(int index);
    }

    @Nullable
    String value(int index) {
        return index < width ? values.get(index) : null;
    }

    RecordReader.Form form(int index) {
        return forms.apply(index);
    }

    String place() {
        return unit + " " + number;
    }
}
