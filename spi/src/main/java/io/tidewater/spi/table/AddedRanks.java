package io.tidewater.spi.table;

import io.tidewater.core.Position;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * How added rows rank among those of their key and version. An edit's rows count as an INSERT's would: they come just after the last row that
 * it could read in the table's last log. Only their positions tell which edit that was, so these are kept as <em>steps</em>: the last
 * position of each stretch of added rows with one basis, and that basis. They never change, and later edits only add steps.
 *
 * @param parts each has steps of two big-endian numbers, in order. Nobody moves their positions
 */
public record AddedRanks(List<ByteBuffer> parts) {
    public static final AddedRanks NONE = new AddedRanks(List.of());

    private static final int STEP_BYTES = 2 * Long.BYTES;

    public interface StepVisitor {
        void visit(long through, long basis);
    }

    /** Those of a log's runs and recent edits. It needs no page. */
    public static AddedRanks of(EditLog log, Function<DeletedPositions, ByteBuffer> reader) {
        ByteBuffer recent = ByteBuffer.allocate(STEP_BYTES * log.recent().size());
        log.recent()
                .forEach(edit -> recent.putLong(edit.added().through())
                        .putLong(edit.basis().getLast()));
        return new AddedRanks(Stream.concat(log.ranks().map(reader), Stream.of(recent.flip()))
                .map(ByteBuffer::slice)
                .filter(ByteBuffer::hasRemaining)
                .toList());
    }

    /** The last log's position just after which an added row ranks. */
    public long basisOf(long position) {
        for (ByteBuffer part : parts) {
            int low = 0;
            int high = part.limit() / STEP_BYTES - 1;
            if (part.getLong(high * STEP_BYTES) >= position) {
                while (low < high) {
                    int middle = (low + high) >>> 1;
                    if (part.getLong(middle * STEP_BYTES) >= position) {
                        high = middle;
                    } else {
                        low = middle + 1;
                    }
                }
                return part.getLong(low * STEP_BYTES + Long.BYTES);
            }
        }
        throw new IllegalArgumentException("No edit has added a row at " + Position.describe(position));
    }

    /** Gives the fewest steps that say the same, in order. */
    public void forEachStep(StepVisitor visitor) {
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
    public byte[] toBytes() {
        ByteBuffer all =
                ByteBuffer.allocate(parts.stream().mapToInt(ByteBuffer::limit).sum());
        forEachStep((through, basis) -> all.putLong(through).putLong(basis));
        return Arrays.copyOf(all.array(), all.position());
    }
}
