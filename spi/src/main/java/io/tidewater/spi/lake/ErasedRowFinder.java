package io.tidewater.spi.lake;

import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.spi.table.TableDefinition;
import java.nio.file.Path;
import java.util.List;

/** Tests the rows of local data files against the conditions of ERASEs. */
public interface ErasedRowFinder {
    /** @param isWhole if not, there were too many to hold, and these are only some of them */
    record Found(PositionRanges rows, boolean isWhole) {
        public static final Found NONE = new Found(PositionRanges.EMPTY, true);
    }

    /** It blocks. */
    Found find(TableDefinition table, List<ErasureCondition> conditions, List<Path> files, Deadline deadline);
}
