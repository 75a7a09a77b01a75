package io.tidewater.lake.catalog;

import io.tidewater.core.Deadline;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Optional;

/** The other nodes that can read and prune manifests for a query. */
public interface ManifestPlanners {
    /** Asks for the files of one manifest that may have rows which pass the filters and are newer than a version. */
    record Question(TableDefinition table, ManifestRef manifest, List<ColumnFilter> filters, long afterVersion) {}

    int count();

    /** Blocks. The files have no bounds. Empty if the asking node must read the manifest itself. */
    Optional<List<DataFile>> ask(Question question, Deadline deadline);
}
