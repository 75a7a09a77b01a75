package io.tidewater.scan.task;

import io.netty.buffer.ByteBuf;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.core.wire.Records;
import io.tidewater.scan.QueryWait;
import io.tidewater.scan.QueryWait.Cause;
import io.tidewater.scan.ScanStatistics.Tier;
import io.tidewater.spi.node.Codecs;
import io.tidewater.spi.node.GroupMethod;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** What a coordinator and its workers say to each other. The coordinator pulls each page, which is the back pressure. */
public final class ScanProtocol {
    /** Drawn at random by the coordinator, so that it can cancel before the first page. */
    public record TaskId(long value) {
        public static TaskId random() {
            return new TaskId(ThreadLocalRandom.current().nextLong());
        }
    }

    /** A hedged relay can start a task twice, and two runs may order their rows differently. So pages are asked of a run. */
    public record RunId(TaskId task, long number) {}

    /**
     * One node's part of a scan.
     *
     * @param hot as much of these as the node holds
     * @param files all of them
     * @param fileFilter the positions to read of the files, or null for all
     */
    public record Task(
            TaskId id,
            ScanSpec job,
            PositionRanges hot,
            List<StoredFile> files,
            @Nullable PositionRanges fileFilter,
            int timeoutMillis) {}

    /** What tasks that start together have in common. */
    public record Order(ScanSpec job, @Nullable PositionRanges fileFilter, int timeoutMillis) {
        public Task with(Share share) {
            return new Task(share.id(), job, share.hot(), share.files(), fileFilter, timeoutMillis);
        }
    }

    /** The rest of a task. */
    public record Share(TaskId id, PositionRanges hot, List<StoredFile> files) {}

    /** The row groups that start from {@code fromByte} up to {@code toByte} are wanted. The size and count are the whole file's. */
    public record StoredFile(String key, long sizeBytes, long rowCount, long fromByte, long toByte) {
        public StoredFile(String key, long sizeBytes, long rowCount) {
            this(key, sizeBytes, rowCount, 0, sizeBytes);
        }

        public long wantedBytes() {
            return toByte - fromByte;
        }

        public boolean isWhole() {
            return wantedBytes() == sizeBytes;
        }
    }

    public record Started(long runNumber, Page first) {}

    /**
     * @param columns null until the worker knows them, which it never does if it has no rows
     * @param fetching whether the task now waits for a file that its node lacks
     */
    public record Page(
            @Nullable List<ResultColumn> columns,
            List<ColumnBatch> batches,
            @Nullable End end,
            boolean fetching) {
        public static final Page FETCHING = new Page(null, List.of(), null, true);

        /** Whether the next page is one huge row, for which the coordinator should find room before it asks. */
        public boolean announcesHugeRow() {
            return batches.isEmpty() && end == null && !fetching;
        }
    }

    /**
     * @param covered the hot ranges whose rows have all been read
     * @param indexMicros the part of the hot tier's time that went to finding keys
     */
    public record End(PositionRanges covered, Tier hot, Tier cold, long indexMicros) {
        /** The largest part of the time that the task took, as its coordinator saw it. */
        public QueryWait longestWait(String node, long elapsedMicros) {
            return new QueryWait(Cause.MESSAGES, node, elapsedMicros - hot.micros() - cold.micros())
                    .longer(new QueryWait(Cause.KEY_INDEX, node, indexMicros))
                    .longer(new QueryWait(Cause.HOT_ROWS, node, hot.micros() - indexMicros))
                    .longer(new QueryWait(
                            cold.fetchedBytes() > 0 ? Cause.STORE : Cause.CACHED_FILES, node, cold.micros()));
        }
    }

    public static final Codec<List<StoredFile>> FILES = Codecs.listOf(Codecs.of(
            (file, out) -> {
                Codecs.TEXT.encode(file.key(), out);
                out.writeLong(file.sizeBytes()).writeLong(file.rowCount());
                out.writeLong(file.fromByte()).writeLong(file.toByte());
            },
            in -> new StoredFile(Codecs.TEXT.decode(in), in.readLong(), in.readLong(), in.readLong(), in.readLong())));

    private static final Codec<Share> SHARE = Codecs.of(
            (share, out) -> {
                Codecs.RANGES.encode(share.hot(), out.writeLong(share.id().value()));
                FILES.encode(share.files(), out);
            },
            in -> new Share(new TaskId(in.readLong()), Codecs.RANGES.decode(in), FILES.decode(in)));

    private static final Codec<Page> PAGE = Codecs.of(ScanProtocol::writePage, ScanProtocol::readPage);

    private static final Codec<Started> STARTED = Codecs.of(
            (started, out) -> writePage(started.first(), out.writeLong(started.runNumber())),
            in -> new Started(in.readLong(), readPage(in)));

    public static final GroupMethod<Order, Share, Started> START =
            new GroupMethod<>(400, "scan.start", Codec.of(Order.class), SHARE, STARTED);

    public static final Method<RunId, Page> NEXT =
            new Method<>(401, "scan.next", Method.Lane.BULK, Codec.of(RunId.class), PAGE).withDetours();

    /** The part is a task's ID. */
    public static final GroupMethod<Empty, Long, Empty> CANCEL =
            new GroupMethod<>(402, "scan.cancel", Codecs.NOTHING, Codecs.LONG, Codecs.NOTHING);

    private ScanProtocol() {}

    private static void writePage(Page page, ByteBuf out) {
        out.writeBoolean(page.columns() != null);
        if (page.columns() != null) {
            Codecs.BYTES.encode(Records.toBytes(page.columns()), out);
        }
        Codecs.BATCHES.encode(page.batches(), out);
        End end = page.end();
        out.writeBoolean(end != null);
        if (end != null) {
            Codecs.RANGES.encode(end.covered(), out);
            writeTier(end.hot(), out);
            writeTier(end.cold(), out);
            out.writeLong(end.indexMicros());
        }
        out.writeBoolean(page.fetching());
    }

    private static Page readPage(ByteBuf in) {
        return new Page(
                in.readBoolean() ? List.of(Records.fromBytes(Codecs.BYTES.decode(in), ResultColumn[].class)) : null,
                Codecs.BATCHES.decode(in),
                in.readBoolean() ? new End(Codecs.RANGES.decode(in), readTier(in), readTier(in), in.readLong()) : null,
                in.readBoolean());
    }

    private static void writeTier(Tier tier, ByteBuf out) {
        out.writeInt(tier.fragments())
                .writeLong(tier.files())
                .writeLong(tier.bytes())
                .writeLong(tier.fetchedBytes())
                .writeLong(tier.rows())
                .writeLong(tier.micros());
    }

    private static Tier readTier(ByteBuf in) {
        return new Tier(in.readInt(), in.readLong(), in.readLong(), in.readLong(), in.readLong(), in.readLong());
    }
}
