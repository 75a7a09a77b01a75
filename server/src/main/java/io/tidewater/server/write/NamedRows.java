package io.tidewater.server.write;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.log.Original;
import io.tidewater.spi.table.TableDefinition;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The body of a write whose columns go by name, so that each version of the schema makes another batch of it. A batch is
 * stamped with the version that made it. The checksum that the log remembers then tells under which one a retry counts.
 */
public final class NamedRows {
    private final Function<Schema, ColumnBatch> decoder;

    public NamedRows(Function<Schema, ColumnBatch> decoder) {
        this.decoder = decoder;
    }

    /** Whether a body that failed so may pass under another schema. */
    public static boolean blamesRows(ErrorCode code) {
        return code == ErrorCode.INVALID_ROW || code == ErrorCode.TOO_LARGE;
    }

    public ColumnBatch under(Schema schema) {
        return decoder.apply(schema).stamped(schema.version());
    }

    /**
     * Whether these are the original's rows, under one version of the schema. Under the latest, the original may have been
     * written with any: its sender may have followed a rename. Earlier releases left some batches without a stamp, and
     * gave all versions beyond the stamps the last.
     */
    public boolean repeat(Original original, TableDefinition table, int version) {
        ColumnBatch batch;
        try {
            batch = decoder.apply(table.schema(version));
        } catch (RuntimeException e) {
            if (blamesRows(TidewaterException.from(e).code())) {
                return false;
            }
            throw e;
        }
        if (batch.rowCount() != original.rows()) {
            return false;
        }
        IntStream writtenUnder = version == table.schema().version()
                ? table.schemas().reversed().stream().mapToInt(Schema::version)
                : IntStream.of(version);
        if (writtenUnder.anyMatch(under -> batch.stamped(under).checksum() == original.checksum())) {
            return true;
        }
        // The last stamp alone is also that of the first schema, so it counts only where an earlier release can have
        // set it.
        boolean followsRestore = version > table.schemas().size()
                || table.schemas().get(version - 1).version() != version;
        IntStream stamps = followsRestore
                ? IntStream.of(ColumnBatch.NO_STAMP)
                : IntStream.of(ColumnBatch.NO_STAMP, ColumnBatch.stampOf(version));
        return stamps.anyMatch(stamp -> {
            batch.stamp(stamp);
            return batch.checksum() == original.checksum();
        });
    }
}
