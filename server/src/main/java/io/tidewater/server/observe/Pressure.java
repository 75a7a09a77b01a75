package io.tidewater.server.observe;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/** Whether this node has long been short of CPU, or of room for rows that are not durable, so that more should share its work. */
public final class Pressure implements Runnable {
    public static final long PERIOD_MILLIS = 5_000;

    private static final int LASTING_PERIODS = 6;

    /** The rest is for the kernel's share of the network, and for a neighbour's partitions when that fails. */
    private static final double BUSY_SHARE = 0.7;

    /** Moving a replica copies its backlog, so it is moved while that is small. */
    private static final double FULL_SHARE = 0.25;

    private final int cores;
    private final LongSupplier workMillis;
    private final DoubleSupplier logFill;
    private final Consumer<Boolean> report;
    private long lastWorkMillis;
    private int periods;

    public Pressure(int cores, LongSupplier workMillis, DoubleSupplier logFill, Consumer<Boolean> report) {
        this.cores = cores;
        this.workMillis = workMillis;
        this.logFill = logFill;
        this.report = report;
    }

    /** This process's CPU time. The compiler's is left out, since more nodes would only compile more. */
    public static long workMillis() {
        OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        return TimeUnit.NANOSECONDS.toMillis(system.getProcessCpuTime())
                - (compiler == null ? 0 : compiler.getTotalCompilationTime());
    }

    @Override
    public void run() {
        long millis = workMillis.getAsLong();
        boolean busy = millis - lastWorkMillis > BUSY_SHARE * cores * PERIOD_MILLIS;
        lastWorkMillis = millis;
        periods = busy || logFill.getAsDouble() > FULL_SHARE ? Math.min(periods + 1, LASTING_PERIODS) : 0;
        report.accept(periods == LASTING_PERIODS);
    }
}
