package io.tidewater.derived.node;

import io.tidewater.spi.node.Setting;
import java.util.List;

/** The settings of views. Search indexes go by the same ones. */
public final class StageSettings {
    public static final Setting<Long> STEP = Setting.millis(
            "view.step",
            "100ms",
            "How often a busy view or search index takes in new rows. Its watermark lags by about this much.");
    public static final Setting<Long> SAVE_INTERVAL = Setting.millis(
            "view.save_interval",
            "10s",
            "How long a node keeps new pieces of a view or search index before it saves those with durable rows to the store. With over 20 nodes, or over 16 views and indexes, those with few rows wait longer by themselves.");
    public static final Setting<Long> DELETE_AFTER = Setting.millis(
            "view.delete_after",
            "45s",
            "How long a replaced piece of a view or search index stays in the store, at least, for queries that are reading it.");
    public static final Setting<Long> OPEN_BYTES = Setting.bytes(
            "view.open_bytes",
            "64GiB",
            "How much of the file cache the saved pieces of views and search indexes may hold open between queries. It is at most half of the cache.");

    public static final Setting<Long> FOLD_INTERVAL = Setting.millis(
            "view.fold_interval",
            "1h",
            "How often the pieces that all nodes have saved of a view or search index are folded into pieces by day.");

    public static final List<Setting<?>> ALL = List.of(STEP, SAVE_INTERVAL, FOLD_INTERVAL, DELETE_AFTER, OPEN_BYTES);

    private StageSettings() {}
}
