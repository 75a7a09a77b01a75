package io.tidewater.server.observe;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Whether this node can run but cannot do a leader's work, because its disk is full or hangs, or it cannot reach the store. */
public final class Impairment implements Runnable {
    public static final long PERIOD_MILLIS = 500;

    /** Longer than the usual time between seals, so that in a real outage the other nodes have noticed it too. */
    private static final int STORE_DOWN_PERIODS = 40;

    private static final int DISK_STUCK_PERIODS = 4;

    private final BooleanSupplier storeDown;
    private final BooleanSupplier diskStuck;
    private final Consumer<Boolean> report;
    private int storeDownPeriods;
    private int diskStuckPeriods;

    public Impairment(BooleanSupplier storeDown, BooleanSupplier diskStuck, Consumer<Boolean> report) {
        this.storeDown = storeDown;
        this.diskStuck = diskStuck;
        this.report = report;
    }

    @Override
    public void run() {
        storeDownPeriods = storeDown.getAsBoolean() ? Math.min(storeDownPeriods + 1, STORE_DOWN_PERIODS) : 0;
        diskStuckPeriods = diskStuck.getAsBoolean() ? Math.min(diskStuckPeriods + 1, DISK_STUCK_PERIODS) : 0;
        report.accept(storeDownPeriods == STORE_DOWN_PERIODS || diskStuckPeriods == DISK_STUCK_PERIODS);
    }
}
