package io.tidewater.server.write;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.log.Original;
import io.tidewater.spi.table.TableDefinition;
import java.lang.foreign.MemorySegment;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The body of a write whose columns go by name, so that each version of the schema makes another batch of it. A batch is
 * stamped with the version that made it. The checksum that the log remembers then tells under which one a retry counts.
 */
public final class NamedRows {
    private static final int MAX_STAMP = 255;

    private final Function<Schema, ColumnBatch> decoder;

    public NamedRows(Function<Schema, ColumnBatch> decoder) {
        this.decoder = decoder;
    }

    /** Whether a body that failed so may pass under another schema. */
    public static boolean blamesRows(ErrorCode code) {
        return code == ErrorCode.INVALID_ROW || code == ErrorCode.TOO_LARGE;
    }

    public ColumnBatch under(Schema schema) {
        return stamped(decoder.apply(schema), schema.version());
    }

    /**
     * Whether these are the original's rows, under one version of the schema. Under the latest, the original may have been
     * written with any: its sender may have followed a rename. Releases before 0.3.0 and native clients stamp nothing,
     * and 0.3.0 gave all versions beyond its stamps the last.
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
                : IntStream.of(version, 1);
        if (writtenUnder.anyMatch(under -> stamped(batch, under).checksum() == original.checksum())) {
            return true;
        }
        batch.stamp(MAX_STAMP);
        return version > MAX_STAMP && batch.checksum() == original.checksum();
    }

    /** The stamp has one byte, so a version that takes the last also follows the columns, where nothing reads it. */
    private static ColumnBatch stamped(ColumnBatch batch, int version) {
        batch.stamp(Math.min(version - 1, MAX_STAMP));
        if (version <= MAX_STAMP) {
            return batch;
        }
        MemorySegment longer =
                MemorySegment.ofArray(new byte[batch.sizeBytes() + Long.BYTES]).copyFrom(batch.bytes());
        longer.set(ColumnBatch.LONG, batch.sizeBytes(), version);
        return new ColumnBatch(longer);
    }
}
