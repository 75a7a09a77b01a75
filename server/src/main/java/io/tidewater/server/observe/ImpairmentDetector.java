package io.tidewater.server.observe;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Detects that this node is <em>impaired</em>: it refuses a leader's work outright, because its disk is full or hangs, or its store
 * is not the cluster's. The controller then moves its leaderships. Below feature level 7, where {@link Trials} are not reported, so
 * is a node that alone has lost the store.
 */
public final class ImpairmentDetector implements Runnable {
    public static final long PERIOD_MILLIS = 500;

    /** A shorter loss only delays seals, which is not worth moving leaderships for. */
    private static final int STORE_DOWN_PERIODS = 40;

    private static final int DISK_STUCK_PERIODS = 4;

    private final BooleanSupplier storeDown;
    private final BooleanSupplier othersHaveStore;
    private final BooleanSupplier diskStuck;
    private final Consumer<Boolean> report;
    private int storeDownPeriods;
    private int diskStuckPeriods;

    public ImpairmentDetector(
            BooleanSupplier storeDown,
            BooleanSupplier othersHaveStore,
            BooleanSupplier diskStuck,
            Consumer<Boolean> report) {
        this.storeDown = storeDown;
        this.othersHaveStore = othersHaveStore;
        this.diskStuck = diskStuck;
        this.report = report;
    }

    @Override
    public void run() {
        storeDownPeriods = storeDown.getAsBoolean() ? Math.min(storeDownPeriods + 1, STORE_DOWN_PERIODS) : 0;
        diskStuckPeriods = diskStuck.getAsBoolean() ? Math.min(diskStuckPeriods + 1, DISK_STUCK_PERIODS) : 0;
        boolean lostStore = storeDownPeriods == STORE_DOWN_PERIODS && othersHaveStore.getAsBoolean();
        report.accept(lostStore || diskStuckPeriods == DISK_STUCK_PERIODS);
    }
}
