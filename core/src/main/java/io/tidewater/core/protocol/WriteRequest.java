package io.tidewater.core.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Problem;
import io.tidewater.core.ProducerNames;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.wire.Codec;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One batch for one partition.
 *
 * @param partition {@code PartitionId.ofProducer}, or any partition if there is no producer
 * @param producer empty for a write without one, whose retry is a new write
 * @param incarnation if it is not 0, no other incarnation of the cluster takes the rows. A restore can lose the fence that
 *     would have stopped them
 * @param bookmark if it is not empty, it is stored with the batch, and status calls give it until a later batch has another
 * @param columns the {@code Schema.fingerprint} that a client's batch was built for, or 0 in one that a node has built. A table
 *     that has never had those columns refuses it, since a restored backup can give their field IDs to others
 * @param tableName the name by which a client looked the table up. New rows are refused while another table has it
 * @param refusalIfNew if given, the log answers with it instead of writing the rows, but still acknowledges a retry. It is
 *     set on the leader, and never sent
 */
public record WriteRequest(
        long tableId,
        int partition,
        String producer,
        long sequence,
        int generation,
        long incarnation,
        Level level,
        int timeoutMillis,
        ColumnBatch batch,
        String bookmark,
        int columns,
        @Since(NAME_LEVEL) @Nullable String tableName,
        @Nullable Problem refusalIfNew) {
    /** The feature level from which a write may carry its table's name. */
    public static final int NAME_LEVEL = 7;

    public static final int MAX_PRODUCER_BYTES = 256;

    private static final Pattern BOOKMARK = Pattern.compile("[!-~]{1,512}");
    private static final int HAS_TABLE_NAME = 0x08;
    private static final int HAS_COLUMNS = 0x10;
    private static final int HAS_BOOKMARK = 0x20;
    private static final int HAS_INCARNATION = 0x40;

    /**
     * The components in order, big-endian. The producer has a 16-bit length, and the batch takes the rest. An incarnation,
     * a bookmark, the columns and the table's name follow the level, in whose byte a bit announces each. Texts have a 16-bit length.
     */
    public static final Codec<WriteRequest> CODEC = new Codec<>() {
        private final Level[] levels = Level.values();

        @Override
        public void encode(WriteRequest request, ByteBuf out) {
            out.ensureWritable(64 + request.producer.length() + request.batch.sizeBytes());
            out.writeLong(request.tableId).writeInt(request.partition);
            out.writeShort(ByteBufUtil.utf8Bytes(request.producer)).writeCharSequence(request.producer, UTF_8);
            out.writeLong(request.sequence).writeInt(request.generation);
            out.writeByte(request.level.ordinal()
                    | (request.incarnation == 0 ? 0 : HAS_INCARNATION)
                    | (request.bookmark.isEmpty() ? 0 : HAS_BOOKMARK)
                    | (request.columns == 0 ? 0 : HAS_COLUMNS)
                    | (request.tableName == null ? 0 : HAS_TABLE_NAME));
            if (request.incarnation != 0) {
                out.writeLong(request.incarnation);
            }
            if (!request.bookmark.isEmpty()) {
                out.writeShort(request.bookmark.length()).writeCharSequence(request.bookmark, UTF_8);
            }
            if (request.columns != 0) {
                out.writeInt(request.columns);
            }
            if (request.tableName != null) {
                out.writeShort(ByteBufUtil.utf8Bytes(request.tableName)).writeCharSequence(request.tableName, UTF_8);
            }
            out.writeInt(request.timeoutMillis);
            out.writeBytes(request.batch.bytes().asByteBuffer());
        }

        @Override
        public WriteRequest decode(ByteBuf in) {
            long tableId = in.readLong();
            int partition = in.readInt();
            String producer = in.readCharSequence(in.readUnsignedShort(), UTF_8).toString();
            long sequence = in.readLong();
            int generation = in.readInt();
            int level = in.readByte();
            long incarnation = (level & HAS_INCARNATION) == 0 ? 0 : in.readLong();
            String bookmark = (level & HAS_BOOKMARK) == 0
                    ? ""
                    : in.readCharSequence(in.readUnsignedShort(), UTF_8).toString();
            int columns = (level & HAS_COLUMNS) == 0 ? 0 : in.readInt();
            String tableName = (level & HAS_TABLE_NAME) == 0
                    ? null
                    : in.readCharSequence(in.readUnsignedShort(), UTF_8).toString();
            return new WriteRequest(
                    tableId,
                    partition,
                    producer,
                    sequence,
                    generation,
                    incarnation,
                    levels[level & ~(HAS_INCARNATION | HAS_BOOKMARK | HAS_COLUMNS | HAS_TABLE_NAME)],
                    in.readInt(),
                    ColumnBatch.of(ByteBufUtil.getBytes(in)),
                    bookmark,
                    columns,
                    tableName,
                    null);
        }
    };

    public WriteRequest {
        verifyBookmark(bookmark);
    }

    public static void verifyBookmark(String bookmark) {
        if (!bookmark.isEmpty() && !BOOKMARK.matcher(bookmark).matches()) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST, "A bookmark has at most 512 visible ASCII characters");
        }
    }

    /** A write that does not say which columns it was built for. */
    public WriteRequest(
            long tableId,
            int partition,
            String producer,
            long sequence,
            int generation,
            long incarnation,
            Level level,
            int timeoutMillis,
            ColumnBatch batch,
            String bookmark) {
        this(
                tableId,
                partition,
                producer,
                sequence,
                generation,
                incarnation,
                level,
                timeoutMillis,
                batch,
                bookmark,
                0,
                null,
                null);
    }

    /** A write without a bookmark. */
    public WriteRequest(
            long tableId,
            int partition,
            String producer,
            long sequence,
            int generation,
            long incarnation,
            Level level,
            int timeoutMillis,
            ColumnBatch batch) {
        this(tableId, partition, producer, sequence, generation, incarnation, level, timeoutMillis, batch, "");
    }

    /** A write that any incarnation may take. */
    public WriteRequest(
            long tableId,
            int partition,
            String producer,
            long sequence,
            int generation,
            Level level,
            int timeoutMillis,
            ColumnBatch batch) {
        this(tableId, partition, producer, sequence, generation, 0, level, timeoutMillis, batch);
    }

    /** This write, as the log remembers it for a principal. */
    public WriteRequest by(String principal) {
        return principal.isEmpty() ? this : with(ProducerNames.of(principal, producer), timeoutMillis, refusalIfNew);
    }

    /** This write, with the time that it has left. */
    public WriteRequest within(int millis) {
        return with(producer, millis, refusalIfNew);
    }

    /** This write, which may only repeat a written one. */
    public WriteRequest refusedIfNew(Problem refusal) {
        return with(producer, timeoutMillis, refusal);
    }

    /** This write, with its rows as the log stores them. */
    public WriteRequest holding(ColumnBatch stored) {
        return with(producer, timeoutMillis, refusalIfNew, stored);
    }

    private WriteRequest with(String name, int millis, @Nullable Problem refusal) {
        return with(name, millis, refusal, batch);
    }

    private WriteRequest with(String name, int millis, @Nullable Problem refusal, ColumnBatch rows) {
        return new WriteRequest(
                tableId,
                partition,
                name,
                sequence,
                generation,
                incarnation,
                level,
                millis,
                rows,
                bookmark,
                columns,
                tableName,
                refusal);
    }

    public boolean hasProducer() {
        return !producer.isEmpty();
    }
}
