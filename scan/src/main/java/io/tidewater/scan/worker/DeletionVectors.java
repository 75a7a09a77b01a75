package io.tidewater.scan.worker;

import com.github.benmanes.caffeine.cache.Cache;
import io.tidewater.columns.parquet.FileRead;
import io.tidewater.columns.parquet.Footer;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.scan.RowMask;
import io.tidewater.scan.cache.Caches;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Which rows of files the masks and cuts of recent scans have kept, so that the next scan need not look up their positions. Any thread may call. */
final class DeletionVectors {
    private static final int KEY_BYTES = 256;

    private record Key(String file, RowMask.Effect effect, FileRead.Vectors.Span rows) {}

    private final Cache<Key, long[]> vectors;

    DeletionVectors(long maxBytes) {
        vectors = Caches.ofBytes(
                maxBytes,
                Duration.ofMinutes(30),
                (key, bits) -> KEY_BYTES
                        + Long.BYTES * (bits.length + key.effect.listedIds().size()));
    }

    /** Null unless the ranges are all that a cut has. Other ranges are seldom read twice. */
    static @Nullable UUID digestOf(@Nullable PositionRanges ranges) {
        if (ranges == null
                || IntStream.range(0, ranges.size()).anyMatch(range -> ranges.after(range) != Position.NONE)) {
            return null;
        }
        ByteBuffer ends = ByteBuffer.allocate(ranges.size() * (Integer.BYTES + Long.BYTES));
        IntStream.range(0, ranges.size())
                .forEach(range -> ends.putInt(ranges.partition(range)).putLong(ranges.through(range)));
        return UUID.nameUUIDFromBytes(ends.array());
    }

    static RowMask.Effect effectOf(@Nullable RowMask mask, @Nullable UUID cut, Footer file) {
        return (mask == null ? RowMask.Effect.NONE : mask.effectOn(file)).within(cut);
    }

    FileRead.Vectors of(String file, RowMask.@Nullable Effect effect) {
        return effect == null
                ? FileRead.Vectors.NONE
                : new FileRead.Vectors() {
                    @Override
                    public boolean includeRanges() {
                        return effect.cut() != null;
                    }

                    @Override
                    public long @Nullable [] get(Span rows) {
                        return vectors.getIfPresent(new Key(file, effect, rows));
                    }

                    @Override
                    public void put(Span rows, long[] keptRows) {
                        vectors.put(new Key(file, effect, rows), keptRows);
                    }
                };
    }
}
