package io.tidewater.spi.table;

import io.tidewater.core.Position;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where a table's added rows lie among the rows of one log. A <em>step</em> is the last position of a stretch of added rows whose edits have
 * one basis in that log, and that basis. Steps never change, and later edits only add some.
 *
 * @param parts each has steps of two big-endian numbers, in order. Nobody moves their positions
 */
public record AddedSteps(List<ByteBuffer> parts) {
    private static final int STEP_BYTES = 2 * Long.BYTES;

    public interface Visitor {
        void visit(long through, long basis);
    }

    static AddedSteps of(Stream<ByteBuffer> stored, List<Edit> recent, int log) {
        ByteBuffer last = ByteBuffer.allocate(STEP_BYTES * recent.size());
        recent.forEach(edit ->
                last.putLong(edit.added().through()).putLong(edit.basis().get(log)));
        return new AddedSteps(Stream.concat(stored, Stream.of(last.flip()))
                .map(ByteBuffer::slice)
                .filter(ByteBuffer::hasRemaining)
                .toList());
    }

    /** The last added row whose edit's basis lacks this row of the log, or {@link Position#NONE}. */
    long addedBefore(long position) {
        for (ByteBuffer part : parts.reversed()) {
            if (part.getLong(Long.BYTES) < position) {
                int low = 0;
                int high = part.limit() / STEP_BYTES - 1;
                while (low < high) {
                    int middle = (low + high + 1) >>> 1;
                    if (part.getLong(middle * STEP_BYTES + Long.BYTES) < position) {
                        low = middle;
                    } else {
                        high = middle - 1;
                    }
                }
                return part.getLong(low * STEP_BYTES);
            }
        }
        return Position.NONE;
    }

    /** Gives the fewest steps that say the same, in order. */
    public void forEach(Visitor visitor) {
        long through = Position.NONE;
        long basis = Position.NONE;
        for (ByteBuffer part : parts) {
            for (int at = 0; at < part.limit(); at += STEP_BYTES) {
                if (part.getLong(at) > through) {
                    if (through != Position.NONE && part.getLong(at + Long.BYTES) != basis) {
                        visitor.visit(through, basis);
                    }
                    through = part.getLong(at);
                    basis = part.getLong(at + Long.BYTES);
                }
            }
        }
        if (through != Position.NONE) {
            visitor.visit(through, basis);
        }
    }

    /** All steps as one part. */
    byte[] toBytes() {
        ByteBuffer all =
                ByteBuffer.allocate(parts.stream().mapToInt(ByteBuffer::limit).sum());
        forEach((through, basis) -> all.putLong(through).putLong(basis));
        return Arrays.copyOf(all.array(), all.position());
    }
}
