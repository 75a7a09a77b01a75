package io.tidewater.scan.trip;

import io.tidewater.core.Cut;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One read that a trip can carry.
 *
 * @param open the table, schema version and floors of its cut, whose positions the trip will find
 * @param keepsApart whether it may share a trip only with reads of the same terms
 */
public record Errand<S, P>(Route<S, P> route, Cut open, S shape, Terms terms, boolean keepsApart) {
    /** Errands for which this is equal wait in one line. */
    Object company() {
        return List.of(route, open, shape);
    }

    /** Within a company, only those for which this is equal may share a trip. Null stands for all. */
    @Nullable
    Terms party() {
        return keepsApart ? terms : null;
    }
}
