package io.tidewater.derived.resolved;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.derived.piece.Piece;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A resolver's pieces: the saved ones and then the others, each starting where the last one ends. Any thread may call. */
final class ResolvedChain implements AutoCloseable {
    private static final int MIN_MERGED = 8;
    private static final int MAX_MERGED = 32;
    private static final int FEW_PIECES = 64;
    private static final long LONG_ROWS = 250_000;

    /** Pieces whose partials stay readable until this is closed. */
    final class Held implements AutoCloseable {
        final List<ResolvedPiece> pieces;
        /** How their contested rows are packed. */
        final @Nullable RowPacker packer = ResolvedChain.this.packer;

        private final boolean isClaim;

        private Held(List<ResolvedPiece> pieces, boolean isClaim) {
            this.pieces = List.copyOf(pieces);
            this.isClaim = isClaim;
            pieces.stream().flatMap(ResolvedPiece::unsavedPartials).forEach(Piece::retain);
        }

        @Override
        public void close() {
            if (isClaim) {
                synchronized (ResolvedChain.this) {
                    pieces.forEach(piece -> claimed.remove(piece.to()));
                }
            }
            release(pieces);
        }
    }

    private final List<ResolvedPiece> all;
    /** The ends of the pieces that some task is about to replace. */
    private final Set<ResolvedBoundary> claimed = new HashSet<>();

    private ResolvedBoundary end;
    private @Nullable RowPacker packer;
    private long lateRows;
    private boolean isClosed;

    ResolvedChain(ResolvedBoundary start, List<ResolvedPiece> saved) {
        all = new ArrayList<>(saved);
        end = saved.isEmpty() ? start : saved.getLast().to();
    }

    synchronized ResolvedBoundary end() {
        return end;
    }

    /** Counts rows that a step has left to later lookups. */
    synchronized void noteLateRows(long count) {
        lateRows += count;
    }

    synchronized long lateRows() {
        return lateRows;
    }

    /** Up to here, every dead row is listed. */
    synchronized Optional<ResolvedBoundary> watermark() {
        return all.stream()
                .takeWhile(piece -> piece.summary().unresolved().isEmpty())
                .map(ResolvedPiece::to)
                .filter(boundary -> !boundary.splitsBatches())
                .reduce((_, later) -> later);
    }

    /** Their partials may be freed at any time. */
    synchronized List<ResolvedPiece> pieces() {
        return List.copyOf(all);
    }

    synchronized Held hold() {
        requireOpen();
        return new Held(all, false);
    }

    synchronized void requireOpen() {
        if (isClosed) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The resolver has stopped");
        }
    }

    synchronized void packAs(RowPacker next) {
        if (!next.equals(packer)) {
            packer = next;
            all.replaceAll(ResolvedPiece::withoutContested);
        }
    }

    /** It takes over the piece's partials. The oldest pieces lose their contested rows if those are too many. */
    synchronized void append(ResolvedPiece piece, long maxContestedBytes) {
        if (isClosed) {
            release(List.of(piece));
            return;
        }
        all.add(piece);
        end = piece.to();
        long bytes = 0;
        for (int index = all.size() - 1; index >= 0 && !all.get(index).isSaved(); index--) {
            bytes += all.get(index).contested().stream()
                    .mapToLong(PackedRows::sizeBytes)
                    .sum();
            if (bytes > maxContestedBytes) {
                all.set(index, all.get(index).withoutContested());
            }
        }
    }

    /**
     * Takes some pieces that follow one another, which no other task then replaces. It may be none.
     *
     * @param choose picks them from a run of free pieces that are all saved or all unsaved. It is offered each such run in turn
     */
    synchronized Held claim(UnaryOperator<List<ResolvedPiece>> choose) {
        List<ResolvedPiece> chosen = List.of();
        for (int from = 0, to; from < all.size() && chosen.isEmpty(); from = Math.max(to, from + 1)) {
            to = from;
            while (to < all.size()
                    && !claimed.contains(all.get(to).to())
                    && all.get(to).isSaved() == all.get(from).isSaved()) {
                to++;
            }
            chosen = to == from ? chosen : choose.apply(all.subList(from, to));
        }
        chosen.forEach(piece -> claimed.add(piece.to()));
        return new Held(chosen, true);
    }

    /** The same for pieces that are picked from all, saved or not. It takes none unless those are all free. */
    synchronized Held claimAny(UnaryOperator<List<ResolvedPiece>> choose) {
        List<ResolvedPiece> chosen = choose.apply(all);
        if (chosen.stream().map(ResolvedPiece::to).anyMatch(claimed::contains)) {
            return new Held(List.of(), true);
        }
        chosen.forEach(piece -> claimed.add(piece.to()));
        return new Held(chosen, true);
    }

    /** It takes over the new piece's partials. */
    synchronized void replace(Held claim, ResolvedPiece piece) {
        if (isClosed) {
            release(List.of(piece));
            return;
        }
        int first = all.stream()
                .map(ResolvedPiece::to)
                .toList()
                .indexOf(claim.pieces.getFirst().to());
        List<ResolvedPiece> old = all.subList(first, first + claim.pieces.size());
        // Contested rows that were dropped meanwhile must not come back, as they may be packed in another way.
        boolean areKept = old.stream().mapToInt(each -> each.contested().size()).sum()
                == piece.contested().size();
        release(old);
        old.clear();
        old.add(areKept ? piece : piece.withoutContested());
    }

    /**
     * Some of the saved pieces that are worth merging. A read at a cut inside a piece must look up which of its rows had died by then, unless
     * none has. So a long stretch in which none died stays apart, for as long as the pieces are few.
     */
    static List<ResolvedPiece> worthMerging(List<ResolvedPiece> saved, long maxListBytes) {
        List<ResolvedPiece> quiet =
                longestRun(saved, piece -> piece.summary().touched().isEmpty());
        if (quiet.size() > 1) {
            return quiet;
        }
        int from = 0;
        for (int to = 0; saved.size() <= FEW_PIECES && to < saved.size(); to++) {
            ResolvedPiece.Summary next = saved.get(to).summary();
            if (next.touched().isEmpty() && next.weight() >= LONG_ROWS) {
                List<ResolvedPiece> before = alike(saved.subList(from, to), maxListBytes);
                if (!before.isEmpty()) {
                    return before;
                }
                from = to + 1;
            }
        }
        return alike(saved.subList(from, saved.size()), maxListBytes);
    }

    private static List<ResolvedPiece> longestRun(List<ResolvedPiece> pieces, Predicate<ResolvedPiece> holds) {
        List<ResolvedPiece> longest = List.of();
        for (int from = 0, to = 0; to < pieces.size(); to++) {
            from = holds.test(pieces.get(to)) ? from : to + 1;
            longest = to + 1 - from > longest.size() ? pieces.subList(from, to + 1) : longest;
        }
        return longest;
    }

    /** Some of the run that are worth merging, since none outweighs the others. So each row is merged only a few times. */
    static List<ResolvedPiece> alike(List<ResolvedPiece> run, long maxListBytes) {
        for (int from = 0; from + MIN_MERGED <= run.size(); from++) {
            long weight = 0;
            long heaviest = 0;
            long bytes = 0;
            for (int to = from; to < Math.min(run.size(), from + MAX_MERGED); ) {
                ResolvedPiece.Summary next = run.get(to++).summary();
                weight += next.weight();
                heaviest = Math.max(heaviest, next.weight());
                bytes += next.dead().sizeBytes();
                if (to - from >= MIN_MERGED && 3 * heaviest <= weight && bytes <= maxListBytes) {
                    return run.subList(from, to);
                }
            }
        }
        return List.of();
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        release(all);
        all.clear();
    }

    private static void release(List<ResolvedPiece> pieces) {
        pieces.stream().flatMap(ResolvedPiece::unsavedPartials).forEach(Piece::close);
    }
}
