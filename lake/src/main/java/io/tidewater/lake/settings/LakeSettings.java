package io.tidewater.lake.settings;

import io.tidewater.spi.node.Setting;
import io.tidewater.spi.node.Settings;
import java.util.List;

/** The lake's settings, and their values on this node. */
public record LakeSettings(
        long sealMaxBytes,
        long sealIntervalMillis,
        long sealGapMillis,
        long manifestCacheBytes,
        long snapshotRetentionMillis,
        boolean compactionEnabled,
        int fanIn,
        long targetFileBytes,
        long maxSplitBytes,
        long graceMillis,
        long sweepIntervalMillis,
        long downNodeGraceMillis,
        long retentionGraceMillis) {
    private static final long MIN_TARGET_BYTES = 1 << 20;
    private static final long MAX_TRICKLE_BYTES = 256 << 10;

    /** A sort reads at most this many times the target size. */
    private static final int MAX_SPLIT_TARGETS = 16;

    /** It lets a fast stream's files be final. Larger seals would keep more in the log than a disk's write cache holds. */
    private static final Setting<Long> SEAL_MAX_BYTES = Setting.bytes(
            "seal.max_bytes",
            "256MiB",
            "A node seals a table's rows once it leads this much of them, as the log stores them.");

    private static final Setting<Long> SEAL_INTERVAL = Setting.millis(
            "seal.interval",
            "15s",
            "The longest that a replicated row waits to be sealed. A trickle of rows waits up to 1.8 times as long, to save requests.");
    private static final Setting<Long> SEAL_GAP = Setting.millis(
            "seal.min_gap",
            "250ms",
            "While one file is on its way to the catalog, waits for durable within this time share the next."
                    + " Small files follow the commits instead.");
    private static final Setting<Long> MANIFEST_CACHE = Setting.bytes(
            "catalog.cache_bytes",
            "64MiB",
            "Heap for the parsed manifests of tables with thousands of files. Unless it is set, at most a 21st of node.memory.");
    private static final Setting<Long> SNAPSHOT_RETENTION = Setting.millis(
            "catalog.snapshot_retention",
            "1h",
            "How long an outside reader can use a table that it has loaded from the Iceberg catalog."
                    + " Set it above the time of the longest job.");
    private static final Setting<Boolean> COMPACTION_ENABLED = Setting.flag(
            "compaction.enabled", true, "Whether small files are merged into large ones, and past days are sorted.");
    private static final Setting<Integer> FAN_IN = Setting.count(
            "compaction.fan_in",
            8,
            "How many recent files of like size are merged at once, from 3 to 32."
                    + " More costs less CPU and leaves queries more files to open.");
    private static final Setting<Long> TARGET_FILE_BYTES = Setting.bytes(
            "compaction.target_bytes",
            "512MiB",
            "The most that a sorted file takes, and that any other merge reads. At most an eighth of the file cache."
                    + " A merged file of a quarter of this size waits for its day to be sorted.");
    private static final Setting<Long> GRACE = Setting.millis(
            "gc.grace", "60s", "How long a replaced file stays when no query or outside reader is known to need it.");
    private static final Setting<Long> SWEEP_INTERVAL = Setting.millis(
            "gc.sweep_interval",
            "60s",
            "The least time between listings of a table's objects, which find what failed uploads and commits left.");
    private static final Setting<Long> DOWN_NODE_GRACE = Setting.millis(
            "gc.down_node_grace", "1h", "How long files are kept for the queries of a node that is down.");

    private static final Setting<Long> RETENTION_GRACE = Setting.millis(
            "retention.grace",
            "5s",
            "How long a durable row stays for followers to read, even if it came too old. At most an eighth of its table's retention.");

    public static final List<Setting<?>> ALL = List.of(
            SEAL_MAX_BYTES,
            SEAL_INTERVAL,
            SEAL_GAP,
            MANIFEST_CACHE,
            SNAPSHOT_RETENTION,
            COMPACTION_ENABLED,
            FAN_IN,
            TARGET_FILE_BYTES,
            GRACE,
            SWEEP_INTERVAL,
            DOWN_NODE_GRACE,
            RETENTION_GRACE);

    public LakeSettings {
        require(fanIn >= 3 && fanIn <= 32, FAN_IN, "from 3 to 32");
        require(sealMaxBytes >= 1 << 10, SEAL_MAX_BYTES, "at least 1KiB");
        require(targetFileBytes >= 1 << 10, TARGET_FILE_BYTES, "at least 1KiB");
    }

    /** A merge holds its inputs in the file cache, so a small cache lowers the target size. */
    public static LakeSettings of(Settings settings, long cacheBytes, long manifestShareBytes) {
        return new LakeSettings(
                settings.get(SEAL_MAX_BYTES),
                settings.get(SEAL_INTERVAL),
                settings.get(SEAL_GAP),
                settings.has(MANIFEST_CACHE)
                        ? settings.get(MANIFEST_CACHE)
                        : Math.min(settings.get(MANIFEST_CACHE), manifestShareBytes),
                settings.get(SNAPSHOT_RETENTION),
                settings.get(COMPACTION_ENABLED),
                settings.get(FAN_IN),
                Math.min(settings.get(TARGET_FILE_BYTES), Math.max(MIN_TARGET_BYTES, cacheBytes / 8)),
                Math.min(MAX_SPLIT_TARGETS * settings.get(TARGET_FILE_BYTES), cacheBytes / 3),
                settings.get(GRACE),
                settings.get(SWEEP_INTERVAL),
                settings.get(DOWN_NODE_GRACE),
                settings.get(RETENTION_GRACE));
    }

    /** A node whose waiting rows of a table take less than this has a trickle. */
    public long trickleBytes() {
        return Math.min(MAX_TRICKLE_BYTES, sealMaxBytes / 256);
    }

    /** All nodes seal a table's trickle together, this often. journal/quiet-tables.md has the sums. */
    public long tricklePeriodMillis() {
        return Math.max(1, sealIntervalMillis * 5 / 3);
    }

    /** A merged file of this size is left alone until its day is sorted. */
    public long settledBytes() {
        return targetFileBytes / 4;
    }

    private static void require(boolean holds, Setting<?> setting, String expected) {
        if (!holds) {
            throw new IllegalArgumentException("Setting %s must be %s".formatted(setting.key(), expected));
        }
    }
}
