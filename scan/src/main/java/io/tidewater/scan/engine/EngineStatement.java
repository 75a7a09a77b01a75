package io.tidewater.scan.engine;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One SQL statement with all that it reads.
 *
 * @param parameters {@code $1} first: null, or a class that {@code ColumnVector.valueAt} returns. A String is taken as
 *     a quoted literal would be. Those that the text does not use are ignored
 * @param inputs by the unqualified table name that the text uses, without regard to case
 * @param isLong whether it is part of a long query, and so runs at a low priority
 */
public record EngineStatement(
        String sql, List<? extends @Nullable Object> parameters, Map<String, Input> inputs, boolean isLong) {
    public EngineStatement(String sql, List<? extends @Nullable Object> parameters, Map<String, Input> inputs) {
        this(sql, parameters, inputs, false);
    }

    public static EngineStatement of(String sql) {
        return new EngineStatement(sql, List.of(), Map.of());
    }

    public EngineStatement asLong(boolean value) {
        return new EngineStatement(sql, parameters, inputs, value);
    }

    /** The same whenever a client repeats it. Instants are left out, since one of them is the time of its start. */
    long fingerprint() {
        Object[] values =
                parameters.stream().filter(value -> !(value instanceof Instant)).toArray();
        return ((long) sql.hashCode() << Integer.SIZE) + Arrays.deepHashCode(values);
    }
}
