package io.tidewater.derived.read;

import io.tidewater.core.PositionRanges;
import io.tidewater.derived.piece.Piece;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which of a node's own pieces cover the <em>tail</em> of a read: the ranges after the boundary of the saved
 * pieces. It does no I/O, and holds no piece.
 */
final class TailCover {
    /** @param only null for the whole piece */
    record Part(Piece piece, @Nullable PositionRanges only) {
        PositionRanges ranges() {
            return only == null ? piece.ranges() : only;
        }
    }

    /** Newest first. */
    final List<Part> parts = new ArrayList<>();

    private final boolean divisible;
    private final long floorMicros;
    private PositionRanges left;

    /** @param divisible whether a part of a piece can be used */
    TailCover(PositionRanges tail, boolean divisible, long floorMicros) {
        this.left = tail;
        this.divisible = divisible;
        this.floorMicros = floorMicros;
    }

    /** What no chosen piece covers. */
    PositionRanges left() {
        return left;
    }

    /**
     * Usually only the last piece or two pass the cut. Once those account for all that the chain holds outside the tail,
     * the others are known to lie inside it without a look at their ranges.
     *
     * @param held the ranges of all the pieces together
     */
    void addChain(List<Piece> chain, PositionRanges held) {
        PositionRanges tail = left;
        PositionRanges outside = held.minus(tail);
        left = tail.minus(held);
        for (Piece piece : chain.reversed()) {
            PositionRanges inside =
                    outside.isEmpty() ? piece.ranges() : piece.ranges().minus(outside);
            boolean isWhole = outside.isEmpty() || inside.equals(piece.ranges());
            outside = isWhole ? outside : outside.minus(piece.ranges());
            if (!use(piece, inside, isWhole)) {
                left = left.plus(inside);
            }
        }
    }

    /** Offers a piece that has been saved since the read was planned. */
    void addSaved(Piece piece) {
        PositionRanges inside = piece.ranges().intersect(left);
        if (use(piece, inside, inside.equals(piece.ranges()))) {
            left = left.minus(inside);
        }
    }

    private boolean use(Piece piece, PositionRanges inside, boolean isWhole) {
        return (isWhole || (divisible && !inside.isEmpty()))
                && piece.floorMicros() <= floorMicros
                && !piece.isDamaged()
                && parts.add(new Part(piece, isWhole ? null : inside));
    }
}
