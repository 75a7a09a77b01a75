package io.tidewater.cli.load;

import io.tidewater.core.batch.BatchIdentity;
import io.tidewater.core.batch.ColumnBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A file's batches, made and checked before any is sent. They are kept if all of them fit, which saves reading the file again. */
final class DryRun {
    /** One chunk's checked batch. */
    record Made(Conversion conversion, ColumnBatch batch) {}

    /** What is left of a batch that is not kept, to know it by when the file is read again. */
    private final List<BatchIdentity> identities = new ArrayList<>();

    private final List<ColumnBatch> batches = new ArrayList<>();
    private long roomBytes;
    private @Nullable Conversion conversion;
    private boolean isUniform = true;

    DryRun(long roomBytes) {
        this.roomBytes = roomBytes;
    }

    /** Takes the next chunk's batch, or null if it has none. */
    void add(@Nullable Made made) {
        isUniform &= made != null && (conversion == null || conversion.equals(made.conversion()));
        if (made != null) {
            conversion = made.conversion();
            roomBytes -= made.batch().sizeBytes();
            batches.add(made.batch());
            identities.add(BatchIdentity.of(made.batch()));
        }
        if (!isUniform || roomBytes < 0) {
            batches.clear();
        }
    }

    /** Whether every chunk has passed when it was converted so. */
    boolean covers(Conversion wanted) {
        return isUniform && (conversion == null || conversion.makesSameBatches(wanted));
    }

    Optional<List<ColumnBatch>> keptBatches() {
        return isUniform && roomBytes >= 0 ? Optional.of(batches) : Optional.empty();
    }

    int batchCount() {
        return identities.size();
    }

    /** The batch of this number as it was checked, if the chunk still begins with its rows. */
    Optional<ColumnBatch> remake(int number, Chunk chunk) {
        BatchIdentity checked = identities.get(number);
        boolean hasGrown = chunk.size() > checked.rows() && chunk.vectors().isEmpty();
        return Objects.requireNonNull(conversion)
                .tryBatch(hasGrown ? new Chunk(checked.rows(), chunk.rows(), chunk.vectors()) : chunk)
                .filter(batch -> BatchIdentity.of(batch).equals(checked));
    }
}
