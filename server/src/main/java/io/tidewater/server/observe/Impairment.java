package io.tidewater.server.observe;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Whether this node can run but cannot do a leader's work, because its disk is full or it cannot reach the store. */
public final class Impairment implements Runnable {
    public static final long PERIOD_MILLIS = 500;

    /** Longer than the usual time between seals, so that in a real outage the other nodes have noticed it too. */
    private static final int STORE_DOWN_PERIODS = 40;

    private static final int DISK_FULL_PERIODS = 4;

    private final BooleanSupplier storeDown;
    private final BooleanSupplier diskFull;
    private final Consumer<Boolean> report;
    private int storeDownPeriods;
    private int diskFullPeriods;

    public Impairment(BooleanSupplier storeDown, BooleanSupplier diskFull, Consumer<Boolean> report) {
        this.storeDown = storeDown;
        this.diskFull = diskFull;
        this.report = report;
    }

    @Override
    public void run() {
        storeDownPeriods = storeDown.getAsBoolean() ? Math.min(storeDownPeriods + 1, STORE_DOWN_PERIODS) : 0;
        diskFullPeriods = diskFull.getAsBoolean() ? Math.min(diskFullPeriods + 1, DISK_FULL_PERIODS) : 0;
        report.accept(storeDownPeriods == STORE_DOWN_PERIODS || diskFullPeriods == DISK_FULL_PERIODS);
    }
}
