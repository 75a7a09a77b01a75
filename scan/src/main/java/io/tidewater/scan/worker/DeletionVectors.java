package io.tidewater.scan.worker;

import com.github.benmanes.caffeine.cache.Cache;
import io.tidewater.columns.parquet.FileRead;
import io.tidewater.scan.RowMask;
import io.tidewater.scan.cache.Caches;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Which rows of files the masks of recent scans have kept, so that the next scan need not look up their positions. Any thread may call. */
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

    FileRead.Vectors of(String file, RowMask.@Nullable Effect effect) {
        return effect == null
                ? FileRead.Vectors.NONE
                : new FileRead.Vectors() {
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
