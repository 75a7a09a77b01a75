package io.tidewater.cli.load;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One row of a file. It never changes, so rows can be checked and converted on other threads than the one that reads them.
 *
 * @param values by the index of the column's name; a JSON row ends before the names that later rows bring
 * @param unit what {@code number} counts, for messages
 */
record Row(List<@Nullable String> values, IntFunction<Records.Form> forms, String unit, long number) {
    @Nullable
    String value(int index) {
        return index < values.size() ? values.get(index) : null;
    }

    Records.Form form(int index) {
        return forms.apply(index);
    }

    String place() {
        return unit + " " + number;
    }
}
