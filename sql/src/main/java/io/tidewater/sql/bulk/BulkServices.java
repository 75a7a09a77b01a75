package io.tidewater.sql.bulk;

import io.tidewater.scan.engine.Engine;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.ExternalStore;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.task.FailureTracker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What this package uses of its node. */
public record BulkServices(NodeContext node, Engine engine, Catalog catalog, FileCache cache, ExternalStore external) {
    /** A scratch file that stays goes at the next start. */
    static void delete(Path scratch) {
        try {
            Files.deleteIfExists(scratch);
        } catch (IOException e) {
            FailureTracker.report("Deleting " + scratch, e);
        }
    }
}
