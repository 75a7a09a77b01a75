package io.tidewater.derived.store;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceFile;
import io.tidewater.derived.piece.RangeFilter;
import io.tidewater.spi.objects.FileCache;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A saved piece that is open on this node. Its copy in the file cache may have holes: a read that wants few of its blocks fetches only
 * those, the sections and the footer. Any thread may call while it holds a reference to the piece, and calls block.
 */
final class PieceCopy {
    /** One request fetches so much about as soon as a single block. */
    private static final long WHOLE_BYTES = 256 << 10;

    /** It usually has all of the footer. */
    private static final long TAIL_BYTES = 32 << 10;

    final Piece piece;

    private final Manifest.Entry entry;
    private final Path path;
    private final BitSet fetchedBlocks = new BitSet();
    private volatile boolean isWhole;
    private volatile boolean isFresh;
    private volatile boolean hasSections;

    /** @param onDamage hears whether the store's own copy is to blame */
    PieceCopy(Manifest.Entry entry, boolean wantsAll, FileCache cache, Deadline deadline, Consumer<Boolean> onDamage) {
        this.entry = entry;
        long size = entry.sizeBytes();
        boolean takesAll = wantsAll || size <= WHOLE_BYTES;
        FileCache.Lease lease = cache.open(entry.key(), size, lastBytes(takesAll ? size : TAIL_BYTES), deadline);
        this.path = lease.path();
        this.isWhole = takesAll || lease.isWhole();
        this.isFresh = lease.fetchedBytes() > 0;
        try {
            if (!isWhole) {
                fetch(lastBytes(PieceFile.footerBytes(path)), cache, deadline);
            }
        } catch (RuntimeException e) {
            lease.close();
            throw e;
        }
        this.piece = PieceFile.map(path, null, lease::close, wereWhole -> onDamage.accept(!wereWhole && isFresh));
    }

    private List<FileCache.Piece> lastBytes(long count) {
        long length = Math.clamp(count, 0, entry.sizeBytes());
        return List.of(new FileCache.Piece(entry.sizeBytes() - length, length));
    }

    /** Fetches the sections and then the blocks that are wanted, or all bytes if nothing says which. */
    void fetch(@Nullable Function<Piece, BitSet> wanted, FileCache cache, Deadline deadline) {
        if (wanted == null && !isWhole) {
            fetch(lastBytes(entry.sizeBytes()), cache, deadline);
            isWhole = true;
        }
        if (wanted == null || isWhole) {
            return;
        }
        if (!hasSections) {
            piece.sectionsOffset().ifPresent(offset -> fetch(lastBytes(entry.sizeBytes() - offset), cache, deadline));
            hasSections = true;
        }
        BitSet lacking = wanted.apply(piece);
        synchronized (fetchedBlocks) {
            lacking.andNot(fetchedBlocks);
        }
        if (!lacking.isEmpty()) {
            fetch(
                    lacking.stream()
                            .mapToObj(piece.blocks()::get)
                            .map(block -> new FileCache.Piece(block.offset(), block.sizeBytes()))
                            .toList(),
                    cache,
                    deadline);
            synchronized (fetchedBlocks) {
                fetchedBlocks.or(lacking);
            }
        }
    }

    /** The bytes that a read with this filter goes through. */
    long bytesFor(RangeFilter filter) {
        return piece.blocksFor(filter).stream()
                .mapToLong(block -> piece.blocks().get(block).sizeBytes())
                .sum();
    }

    /** The first lease keeps the file in place, with all that later ones have fetched into it. */
    private void fetch(List<FileCache.Piece> parts, FileCache cache, Deadline deadline) {
        try (FileCache.Lease more = cache.open(entry.key(), entry.sizeBytes(), parts, deadline)) {
            if (!more.path().equals(path)) {
                throw new TidewaterException(ErrorCode.UNAVAILABLE, "The cached copy of a piece was replaced");
            }
            if (more.fetchedBytes() > 0) {
                isFresh = true;
            }
            if (more.isWhole()) {
                isWhole = true;
            }
        }
    }
}
