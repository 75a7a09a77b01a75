package io.tidewater.server.observe;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.DoubleSupplier;

/** Whether this node has long been short of CPU, or is short of room for rows that are not durable, so that more should share its work. */
public final class Pressure implements Runnable {
    public static final long PERIOD_MILLIS = 5_000;

    /** Longer than the worst of a cold start, which moves to other cold nodes would only prolong. */
    private static final int LASTING_PERIODS = 12;

    /** The rest is for a neighbour's partitions, when that fails. */
    private static final double BUSY_SHARE = 0.7;

    /** Just above where seals are hurried. Moving a replica copies its backlog, so it is moved while that is small. */
    private static final double FULL_SHARE = 0.35;

    private final DoubleSupplier cpuShare;
    private final DoubleSupplier logFill;
    private final Consumer<Boolean> report;
    private int periods;

    public Pressure(DoubleSupplier cpuShare, DoubleSupplier logFill, Consumer<Boolean> report) {
        this.cpuShare = cpuShare;
        this.logFill = logFill;
        this.report = report;
    }

    /**
     * The share of the CPU in use since its last call, a period ago. It is the machine's, since a virtual machine's network can
     * cost as much as the node. The compiler's is left out, since more nodes would only compile more.
     *
     * @param listener hears each figure too
     */
    public static DoubleSupplier cpuShare(int cores, DoubleConsumer listener) {
        OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        AtomicLong ownBefore = new AtomicLong();
        AtomicLong compilingBefore = new AtomicLong();
        double periodMillis = (double) cores * PERIOD_MILLIS;
        return () -> {
            long own = TimeUnit.NANOSECONDS.toMillis(system.getProcessCpuTime());
            long compiling = compiler == null ? 0 : compiler.getTotalCompilationTime();
            double share = Math.max(system.getCpuLoad(), (own - ownBefore.getAndSet(own)) / periodMillis)
                    - (compiling - compilingBefore.getAndSet(compiling)) / periodMillis;
            listener.accept(share);
            return share;
        };
    }

    @Override
    public void run() {
        periods = cpuShare.getAsDouble() > BUSY_SHARE ? Math.min(periods + 1, LASTING_PERIODS) : 0;
        report.accept(periods == LASTING_PERIODS || logFill.getAsDouble() > FULL_SHARE);
    }
}
