package io.tidewater.scan;

import io.tidewater.columns.filter.PositionLookup;
import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.objects.FileCache;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads {@link RowList}s in place. Those in the store are mapped from the file cache until this is closed, and a damaged copy is given up. One thread uses it. */
public final class OpenLists implements AutoCloseable {
    private final FileCache cache;
    private final Deadline deadline;
    private final List<FileCache.Lease> leases = new ArrayList<>();
    private @Nullable Arena arena;

    public OpenLists(FileCache cache, Deadline deadline) {
        this.cache = cache;
        this.deadline = deadline;
    }

    public PositionLookup open(RowMask mask) {
        return new PositionLookup(
                mask.listed().stream().map(this::open).toList(),
                mask.spared().stream().map(this::open).toList(),
                mask.keepsListed());
    }

    @SuppressWarnings("MustBeClosedChecker") // The arena is closed with this.
    public PositionSet open(RowList list) {
        if (list.bytes() != null) {
            return PositionSet.of(list.bytes());
        }
        String key = Objects.requireNonNull(list.key());
        try {
            leases.add(cache.open(key, list.sizeBytes(), deadline));
            arena = arena == null ? Arena.ofConfined() : arena;
            try (FileChannel file = FileChannel.open(leases.getLast().path())) {
                return new PositionSet(
                        file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena)
                                .asByteBuffer(),
                        () -> cache.forget(key, list.sizeBytes()));
            }
        } catch (IOException | TidewaterException e) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "Cannot read %s: %s".formatted(key, e.getMessage()), e);
        }
    }

    @Override
    public void close() {
        if (arena != null) {
            arena.close();
        }
        leases.forEach(FileCache.Lease::close);
    }
}
