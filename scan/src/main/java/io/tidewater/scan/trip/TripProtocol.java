package io.tidewater.scan.trip;

import com.github.benmanes.caffeine.cache.Cache;
import io.netty.buffer.ByteBuf;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Method;
import io.tidewater.core.wire.Records;
import io.tidewater.scan.cache.Caches;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.node.Codecs;
import io.tidewater.spi.node.GroupMethod;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The one question and answer of a trip. */
public final class TripProtocol {
    /** In place of the position of a partition that a node cannot prove. */
    public static final long UNPROVED = -1;

    private static final int REMEMBERED_SHAPES = 256;
    private static final byte ABSENT = 0;
    private static final byte WHOLE = 1;
    private static final byte TEXT = 2;

    /**
     * What all nodes are told.
     *
     * @param reads each is different
     * @param maxBytes of all rows in one answer
     * @param fetches whether a node that lacks a file waits for it, and does not leave the read unanswered
     */
    public record Order<S>(
            long tableId, S shape, long version, List<Terms> reads, int maxBytes, int timeoutMillis, boolean fetches) {
        Order<S> withoutFetching() {
            return new Order<>(tableId, shape, version, reads, maxBytes, timeoutMillis, false);
        }
    }

    /**
     * One node's part.
     *
     * @param partitions those that it is taken to lead, in order
     * @param after for each of them, where the basis ends
     * @param stored for each read
     */
    public record Stop<P>(int[] partitions, long[] after, List<List<P>> stored) {
        /**
         * The node's part of the cut. A basis is replicated, so it counts even where the leader's own figure is behind it.
         *
         * @param proved by partition, as the log gives them
         */
        public long[] through(long[] proved) {
            long[] through = new long[partitions.length];
            for (int index = 0; index < through.length; index++) {
                long position = partitions[index] < proved.length ? proved[partitions[index]] : UNPROVED;
                through[index] = position < 0 ? UNPROVED : Math.max(position, after[index]);
            }
            return through;
        }

        /** The rows between the basis and the cut. */
        public PositionRanges fresh(long[] through) {
            PositionRanges.Builder ranges = new PositionRanges.Builder();
            for (int index = 0; index < through.length; index++) {
                ranges.add(partitions[index], after[index], through[index]);
            }
            return ranges.build();
        }

        boolean hasStored() {
            for (List<P> some : stored) {
                if (!some.isEmpty()) {
                    return true;
                }
            }
            return false;
        }
    }

    /**
     * @param schemaVersion the newest that the node had heard of once it had proved its positions
     * @param rows for each read, all of them, or null if the node could not give those
     */
    public record Answer(int schemaVersion, long[] through, List<@Nullable List<ColumnBatch>> rows) {}

    private static final Codec<List<ColumnFilter>> FILTERS =
            Codecs.listOf(Codecs.of(TripProtocol::writeFilter, TripProtocol::readFilter));

    private static final Codec<List<Terms>> READS = Codecs.listOf(Codecs.of(
            (terms, out) -> {
                FILTERS.encode(terms.filters(), out);
                FILTERS.encode(terms.rowFilters(), out);
                Codecs.TEXT.encode(terms.text(), out);
            },
            in -> new Terms(FILTERS.decode(in), FILTERS.decode(in), Codecs.TEXT.decode(in))));

    private static final Codec<Answer> ANSWER = Codecs.of(TripProtocol::writeAnswer, TripProtocol::readAnswer);

    private TripProtocol() {}

    /** Each node needs its own, since it remembers the shapes that it has encoded and decoded. */
    public static <S, P> GroupMethod<Order<S>, Stop<P>, Answer> method(
            int id, String name, Class<S> shapeType, Codec<List<P>> stored) {
        Cache<S, byte[]> encoded = Caches.ofCount(REMEMBERED_SHAPES);
        Cache<ByteBuffer, S> decoded = Caches.ofCount(REMEMBERED_SHAPES);
        Function<byte[], S> shapeOf =
                bytes -> decoded.get(ByteBuffer.wrap(bytes), _ -> Records.fromBytes(bytes, shapeType));
        Codec<Order<S>> order = Codecs.of(
                (value, out) -> {
                    Codecs.BYTES.encode(encoded.get(value.shape(), Records::toBytes), out.writeLong(value.tableId()));
                    READS.encode(value.reads(), out.writeLong(value.version()));
                    out.writeInt(value.maxBytes())
                            .writeInt(value.timeoutMillis())
                            .writeBoolean(value.fetches());
                },
                in -> new Order<>(
                        in.readLong(),
                        shapeOf.apply(Codecs.BYTES.decode(in)),
                        in.readLong(),
                        READS.decode(in),
                        in.readInt(),
                        in.readInt(),
                        in.readBoolean()));
        Codec<Stop<P>> stop = Codecs.of((value, out) -> writeStop(value, stored, out), in -> readStop(stored, in));
        return new GroupMethod<>(id, name, Method.Lane.TRIPS, order, stop, ANSWER, false);
    }

    /** Reads that share a trip mostly want the same files, which are then written once. */
    private static <P> void writeStop(Stop<P> stop, Codec<List<P>> stored, ByteBuf out) {
        ByteBuffer partitions = ByteBuffer.allocate(Integer.BYTES * stop.partitions().length);
        partitions.asIntBuffer().put(stop.partitions());
        Codecs.BYTES.encode(partitions.array(), out);
        writePositions(stop.after(), out);
        out.writeInt(stop.stored().size());
        List<P> last = List.of();
        for (List<P> some : stop.stored()) {
            boolean differs = !some.equals(last);
            out.writeBoolean(differs);
            if (differs) {
                stored.encode(some, out);
            }
            last = some;
        }
    }

    private static <P> Stop<P> readStop(Codec<List<P>> stored, ByteBuf in) {
        IntBuffer numbers = ByteBuffer.wrap(Codecs.BYTES.decode(in)).asIntBuffer();
        int[] partitions = new int[numbers.remaining()];
        numbers.get(partitions);
        Stop<P> stop = new Stop<>(partitions, readPositions(in), new ArrayList<>());
        List<P> last = List.of();
        for (int left = in.readInt(); left > 0; left--) {
            last = in.readBoolean() ? stored.decode(in) : last;
            stop.stored().add(last);
        }
        return stop;
    }

    private static void writeAnswer(Answer answer, ByteBuf out) {
        writePositions(answer.through(), out.writeInt(answer.schemaVersion()));
        for (List<ColumnBatch> rows : answer.rows()) {
            out.writeBoolean(rows != null);
            if (rows != null) {
                Codecs.BATCHES.encode(rows, out);
            }
        }
    }

    private static Answer readAnswer(ByteBuf in) {
        Answer answer = new Answer(in.readInt(), readPositions(in), new ArrayList<>());
        while (in.isReadable()) {
            answer.rows().add(in.readBoolean() ? Codecs.BATCHES.decode(in) : null);
        }
        return answer;
    }

    private static void writePositions(long[] positions, ByteBuf out) {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * positions.length);
        bytes.asLongBuffer().put(positions);
        Codecs.BYTES.encode(bytes.array(), out);
    }

    private static long[] readPositions(ByteBuf in) {
        LongBuffer numbers = ByteBuffer.wrap(Codecs.BYTES.decode(in)).asLongBuffer();
        long[] positions = new long[numbers.remaining()];
        numbers.get(positions);
        return positions;
    }

    private static void writeFilter(ColumnFilter filter, ByteBuf out) {
        writeValue(filter.lower(), out.writeInt(filter.fieldId()));
        writeValue(filter.upper(), out);
        filter.anyOf().forEach(value -> writeValue(value, out));
        writeValue(null, out);
    }

    private static ColumnFilter readFilter(ByteBuf in) {
        int fieldId = in.readInt();
        Object lower = readValue(in);
        Object upper = readValue(in);
        List<Object> anyOf = new ArrayList<>();
        for (Object value = readValue(in); value != null; value = readValue(in)) {
            anyOf.add(value);
        }
        return new ColumnFilter(fieldId, lower, upper, anyOf);
    }

    private static void writeValue(@Nullable Object value, ByteBuf out) {
        if (value == null) {
            out.writeByte(ABSENT);
        } else if (value instanceof Long whole) {
            out.writeByte(WHOLE).writeLong(whole);
        } else {
            Codecs.TEXT.encode((String) value, out.writeByte(TEXT));
        }
    }

    private static @Nullable Object readValue(ByteBuf in) {
        return switch (in.readByte()) {
            case WHOLE -> in.readLong();
            case TEXT -> Codecs.TEXT.decode(in);
            default -> null;
        };
    }
}
