package io.tidewater.sql.plan;

import io.tidewater.spi.table.TableDefinition;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A SELECT of one table or view, planned to read rows and do all else in one place, whatever its parameters' values.
 *
 * @param besideText see {@link ParsedSelect#parametersBesideText}
 */
public record PlainSelect(
        TableDefinition table, Plan plan, int parameterCount, boolean hasDates, Set<Integer> besideText) {
    /** Whether DuckDB needs a plan of their own for these values. */
    public boolean mayMisread(List<@Nullable Object> given) {
        return TextParameters.areIn(given, hasDates)
                || besideText.stream().anyMatch(number -> given.get(number - 1) instanceof BigDecimal);
    }
}
