package io.tidewater.scan.batch;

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

/** What a coordinator and a node say to each other in one round of a batch. */
public final class BatchProtocol {
    private static final int REMEMBERED_SHAPES = 256;
    private static final byte ABSENT = 0;
    private static final byte WHOLE = 1;
    private static final byte TEXT = 2;

    /**
     * What all nodes are told.
     *
     * @param reads each is different
     * @param maxBytes of all rows in one response
     * @param fetches whether a node waits for the files that it has not cached
     */
    public record Request<S>(
            long tableId,
            S shape,
            long version,
            List<ReadParameters> reads,
            int maxBytes,
            int timeoutMillis,
            boolean fetches) {}

    /**
     * One node's part. It proves the replicated positions of some partitions, and every read gets their rows up to there.
     *
     * @param partitions those to prove, in order. There are none once the cut is known
     * @param after for each of them, where the base snapshot ends
     * @param work for each read, what else it needs of the node
     */
    public record Task<P>(int[] partitions, long[] after, List<Work<P>> work) {
        /** The rows between the base snapshot and the positions that were proved. */
        public PositionRanges rangesUpTo(long[] proved) {
            PositionRanges.Builder ranges = new PositionRanges.Builder();
            for (int index = 0; index < proved.length; index++) {
                ranges.add(partitions[index], after[index], proved[index]);
            }
            return ranges.build();
        }

        boolean hasSplits() {
            return work.stream().anyMatch(some -> !some.splits.isEmpty());
        }
    }

    /** What one read needs of one node. */
    public record Work<P>(PositionRanges hot, List<P> splits) {
        static <P> Work<P> none() {
            return new Work<>(PositionRanges.EMPTY, List.of());
        }

        public Work<P> plus(PositionRanges more) {
            return new Work<>(hot.plus(more), splits);
        }

        boolean isEmpty() {
            return hot.isEmpty() && splits.isEmpty();
        }
    }

    /**
     * @param schemaVersion as in {@link ProvedPositions}
     * @param proved for each of the task's partitions, its position in the cut or {@link ProvedPositions#UNPROVED}
     * @param results for each read
     */
    public record Response(int schemaVersion, long[] proved, List<Result> results) {
        long sizeBytes() {
            long bytes = 0;
            for (Result result : results) {
                bytes += BatchWorker.sizeBytes(result);
            }
            return bytes;
        }
    }

    /** What became of one read's {@link Work}. */
    public sealed interface Result {}

    /** The rows of all its splits, and of its hot ranges but for those that the node lacks. */
    public record Rows(List<ColumnBatch> batches, PositionRanges missing) implements Result {
        static final Rows NONE = new Rows(List.of(), PositionRanges.EMPTY);
    }

    /** None of it was done. */
    public enum Skipped implements Result {
        /** A round that fetches may do it. A file was not cached, or the response was full. */
        DEFERRED,
        /** No batch can do it, as when its rows need more than one page. */
        DECLINED
    }

    private static final Codec<List<ColumnFilter>> FILTERS =
            Codecs.listOf(Codecs.of(BatchProtocol::writeFilter, BatchProtocol::readFilter));

    private static final Codec<List<ReadParameters>> READS = Codecs.listOf(Codecs.of(
            (terms, out) -> {
                FILTERS.encode(terms.filters(), out);
                FILTERS.encode(terms.rowFilters(), out);
                Codecs.TEXT.encode(terms.text(), out);
            },
            in -> new ReadParameters(FILTERS.decode(in), FILTERS.decode(in), Codecs.TEXT.decode(in))));

    private static final Codec<Response> RESPONSE =
            Codecs.of(BatchProtocol::writeResponse, BatchProtocol::readResponse);

    private BatchProtocol() {}

    /** Each node needs its own, since it remembers the shapes that it has encoded and decoded. */
    public static <S, P> GroupMethod<Request<S>, Task<P>, Response> method(
            int id, String name, Class<S> shapeType, Codec<List<P>> splits) {
        Cache<S, byte[]> encoded = Caches.ofCount(REMEMBERED_SHAPES);
        Cache<ByteBuffer, S> decoded = Caches.ofCount(REMEMBERED_SHAPES);
        Function<byte[], S> shapeOf =
                bytes -> decoded.get(ByteBuffer.wrap(bytes), _ -> Records.fromBytes(bytes, shapeType));
        Codec<Request<S>> request = Codecs.of(
                (value, out) -> {
                    Codecs.BYTES.encode(encoded.get(value.shape(), Records::toBytes), out.writeLong(value.tableId()));
                    READS.encode(value.reads(), out.writeLong(value.version()));
                    out.writeInt(value.maxBytes())
                            .writeInt(value.timeoutMillis())
                            .writeBoolean(value.fetches());
                },
                in -> new Request<>(
                        in.readLong(),
                        shapeOf.apply(Codecs.BYTES.decode(in)),
                        in.readLong(),
                        READS.decode(in),
                        in.readInt(),
                        in.readInt(),
                        in.readBoolean()));
        Codec<Task<P>> task = Codecs.of((value, out) -> writeTask(value, splits, out), in -> readTask(splits, in));
        return new GroupMethod<>(id, name, Method.Lane.TRIPS, request, task, RESPONSE, false);
    }

    /** The reads of a batch mostly want the same files, which are then written once. */
    private static <P> void writeTask(Task<P> task, Codec<List<P>> splits, ByteBuf out) {
        ByteBuffer partitions = ByteBuffer.allocate(Integer.BYTES * task.partitions().length);
        partitions.asIntBuffer().put(task.partitions());
        Codecs.BYTES.encode(partitions.array(), out);
        writePositions(task.after(), out);
        out.writeInt(task.work().size());
        Work<P> last = Work.none();
        for (Work<P> work : task.work()) {
            boolean differs = !work.equals(last);
            out.writeBoolean(differs);
            if (differs) {
                Codecs.RANGES.encode(work.hot(), out);
                splits.encode(work.splits(), out);
            }
            last = work;
        }
    }

    private static <P> Task<P> readTask(Codec<List<P>> splits, ByteBuf in) {
        IntBuffer numbers = ByteBuffer.wrap(Codecs.BYTES.decode(in)).asIntBuffer();
        int[] partitions = new int[numbers.remaining()];
        numbers.get(partitions);
        Task<P> task = new Task<>(partitions, readPositions(in), new ArrayList<>());
        Work<P> last = Work.none();
        for (int left = in.readInt(); left > 0; left--) {
            last = in.readBoolean() ? new Work<>(Codecs.RANGES.decode(in), splits.decode(in)) : last;
            task.work().add(last);
        }
        return task;
    }

    private static void writeResponse(Response response, ByteBuf out) {
        writePositions(response.proved(), out.writeInt(response.schemaVersion()));
        for (Result result : response.results()) {
            if (result instanceof Rows rows) {
                Codecs.BATCHES.encode(rows.batches(), out.writeBoolean(true));
                Codecs.RANGES.encode(rows.missing(), out);
            } else {
                out.writeBoolean(false).writeBoolean(result == Skipped.DEFERRED);
            }
        }
    }

    private static Response readResponse(ByteBuf in) {
        Response response = new Response(in.readInt(), readPositions(in), new ArrayList<>());
        while (in.isReadable()) {
            if (in.readBoolean()) {
                response.results().add(new Rows(Codecs.BATCHES.decode(in), Codecs.RANGES.decode(in)));
            } else {
                response.results().add(in.readBoolean() ? Skipped.DEFERRED : Skipped.DECLINED);
            }
        }
        return response;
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
