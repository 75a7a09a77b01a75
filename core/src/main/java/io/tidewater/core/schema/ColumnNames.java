package io.tidewater.core.schema;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Which names a table's columns can have. */
public final class ColumnNames {
    private static final int MAX_COLUMNS = 1_000;
    private static final Pattern NAME = Pattern.compile("\\P{Cc}{1,128}");

    /** The hidden columns, and the bare words with which SQL reads the clock. */
    private static final Set<String> RESERVED = Set.of(
            Column.PARTITION.name(),
            Column.POSITION.name(),
            "current_date",
            "current_time",
            "current_timestamp",
            "localtime",
            "localtimestamp");

    private ColumnNames() {}

    /** Why no table can have just these columns, if none can. */
    public static Optional<String> refusal(List<String> columns) {
        if (columns.isEmpty() || columns.size() > MAX_COLUMNS) {
            return Optional.of("A table has from 1 to %s columns".formatted(MAX_COLUMNS));
        }
        Set<String> seen = new HashSet<>();
        for (String column : columns) {
            String name = column.toLowerCase(Locale.ROOT);
            if (!NAME.matcher(name).matches()) {
                return Optional.of("A column's name has 1 to 128 characters, none a control character");
            }
            if (RESERVED.contains(name)) {
                return Optional.of("The name %s is reserved".formatted(column));
            }
            if (!seen.add(name)) {
                return Optional.of("The table would have two columns named " + column);
            }
        }
        return Optional.empty();
    }
}
