package io.tidewater.log;

import io.tidewater.core.Position;
import io.tidewater.log.protocol.LogLimits;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.node.Settings;
import java.util.List;

/** The log's settings, and the limits that follow from them and from the machine's size. */
final class LogSettings {
    private static final long MIN_BUDGET_BYTES = 1 << 20;

    static final Setting<Long> MAX_BYTES = Setting.bytes(
                    "hot.max_bytes",
                    "0",
                    "A node's budget for rows that are not durable yet, as leader or follower. Heavy producers are refused at 80% "
                            + "of it. 0 means a quarter of the disk space that is available at start, or later if that grows.")
            .requiring(bytes -> bytes == 0 || bytes >= MIN_BUDGET_BYTES, "at least 1MiB");
    static final Setting<Long> WINDOW_BYTES = Setting.bytes(
            "hot.window_bytes",
            "256MiB",
            "How much of the log is kept after it is durable, for queries and for followers that lag. It is never more "
                    + "than hot.max_bytes.");
    static final Setting<Long> UNREPLICATED_BYTES = Setting.bytes(
            "log.max_unreplicated_bytes",
            "64MiB",
            "The most that a node may have accepted and not yet replicated, and so the most that its failure can lose.");
    static final Setting<Integer> UNMERGED_FILES = Setting.count(
            "log.max_unmerged_files",
            1_000,
            "How many of a table's files may wait for compaction, for each node in the cluster, before writes to it are refused.");
    static final Setting<Integer> LINGER_MICROS = Setting.count(
            "log.linger_micros",
            4_000,
            "While thousands of writes arrive each second, or hundreds from writers whom that does not slow, the log gathers them for up to this long before it writes and "
                    + "sends, which saves CPU. It gathers those of thousands of producers for twice as long, and beyond 24 nodes those of 32 for four times as long. 0 turns that off.");
    /**
     * It saves rounds also below 200 writes a second on a node. It is off because it slows writers that await each
     * answer. Turn it on where all write by their own clocks: see journal/linger-by-trial.md.
     */
    static final Setting<Integer> MIN_LINGER_MICROS = Setting.count(
            "log.min_linger_micros",
            0,
            "The log gathers writes for at least this long, up to 20 ms, however few arrive. It is for small machines on which a packet costs more than a write");

    static final List<Setting<?>> ALL =
            List.of(MAX_BYTES, WINDOW_BYTES, UNREPLICATED_BYTES, UNMERGED_FILES, LINGER_MICROS, MIN_LINGER_MICROS);

    /** Most pages of an index are stored, and only their summaries are on the heap. */
    private static final int RECORDS_PER_INDEX_BYTE = 5;

    private static final int BYTES_PER_PRODUCER = 1 << 10;

    /** A bigger message would keep the follower from starting on it, and be a humongous object there. */
    private static final int MESSAGE_BYTES = 256 << 10;

    private LogSettings() {}

    static LogLimits limits(NodeContext context, long availableDiskBytes) {
        Settings settings = context.settings();
        long given = settings.get(MAX_BYTES);
        long budget = given != 0 ? given : Math.max(availableDiskBytes / 4, MIN_BUDGET_BYTES);
        return new LogLimits(
                budget,
                context.bytesFor(MemoryShare.LOG_INDEXES) * RECORDS_PER_INDEX_BYTE,
                context.bytesFor(MemoryShare.PRODUCERS) / BYTES_PER_PRODUCER,
                Math.max(settings.get(UNREPLICATED_BYTES), MIN_BUDGET_BYTES),
                context.bytesFor(MemoryShare.WRITES_AT_RECOVERIES),
                Math.min(settings.get(WINDOW_BYTES), budget),
                context.bytesFor(MemoryShare.MAPPED_LOG),
                // A power of two, so that files can still be recycled when the budget differs a little after a restart.
                (int) Long.highestOneBit(Math.clamp(budget / 8, 1 << 20, 64 << 20)),
                Math.max(1, settings.get(UNMERGED_FILES)),
                MESSAGE_BYTES,
                Position.ROLLOVER_INDEX);
    }
}
