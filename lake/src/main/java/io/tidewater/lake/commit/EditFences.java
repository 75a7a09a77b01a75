package io.tidewater.lake.commit;

import io.tidewater.lake.format.FileBounds;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;

/**
 * Keeps an edit's rows from slipping past an ERASE or a retention floor. A leader holds a batch back for these, but an edit passes no
 * leader, so the catalog judges it. It does no I/O.
 */
public final class EditFences {
    private EditFences() {}

    /**
     * Whether a new edit may be held or committed. Otherwise its statement waits, or reads again.
     *
     * @param floorMicros the highest floor that is in force or proposed
     */
    static boolean admit(TableEdits.Pending proposed, TableDefinition table, long floorMicros) {
        if (proposed.files().isEmpty()) {
            return true;
        }
        if (table.erasures().latest() > proposed.edit().schemaVersion()) {
            return false;
        }
        // No row that either of them takes may come back in a new form.
        boolean meetsFloor = table.floorIsDue() || table.floorCount() != proposed.floorCount();
        return table.erasures().holds() == null
                && !(meetsFloor && haveRowsBefore(proposed.files(), table, floorMicros));
    }

    public static boolean haveRowsBefore(List<TableEdits.AddedFile> files, TableDefinition table, long micros) {
        return table.timeColumn().stream()
                .anyMatch(time -> files.stream()
                        .anyMatch(added -> FileBounds.times(added.file(), time).lower() < micros));
    }
}
