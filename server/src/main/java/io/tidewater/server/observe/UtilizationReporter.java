package io.tidewater.server.observe;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleConsumer;
import java.util.function.DoubleSupplier;

/** Reports how much of its CPU this node uses, and of its room for rows that are not durable. The controller sizes roles by that. */
public final class UtilizationReporter implements Runnable {
    public static final long PERIOD_MILLIS = 2_500;

    private static final Path THREADS = Path.of("/proc/self/task");

    public interface Listener {
        void accept(int cpuPercent, int backlogPercent);
    }

    private final DoubleSupplier cpuShare;
    private final DoubleSupplier logFill;
    private final Listener report;

    public UtilizationReporter(DoubleSupplier cpuShare, DoubleSupplier logFill, Listener report) {
        this.cpuShare = cpuShare;
        this.logFill = logFill;
        this.report = report;
    }

    /**
     * The share of the CPU in use since its last call, a period ago. It is the machine's, since a virtual machine's network can
     * cost as much as the node. The compiler's is left out, since more nodes would only compile more.
     *
     * @param listener hears each figure too
     * @param omitsReads whether the result leaves out the part that reads take. Every read asks every leader, so more leaders would only add to that
     */
    public static DoubleSupplier cpuShare(int cores, DoubleConsumer listener, BooleanSupplier omitsReads) {
        OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        ThreadCpu compilers = new ThreadCpu(THREADS, ThreadCpu.COMPILERS);
        ThreadCpu readers = new ThreadCpu(THREADS, ThreadCpu.READERS);
        AtomicLong processBefore = new AtomicLong();
        double periodNanos = (double) cores * TimeUnit.MILLISECONDS.toNanos(PERIOD_MILLIS);
        return () -> {
            long process = system.getProcessCpuTime();
            long ownNanos = process - processBefore.getAndSet(process);
            long compilingNanos = compilers.nanosSinceLastCall();
            double share = Math.max(system.getCpuLoad(), ownNanos / periodNanos) - compilingNanos / periodNanos;
            listener.accept(share);
            return omitsReads.getAsBoolean()
                    ? share * (1 - (double) readers.nanosSinceLastCall() / Math.max(1, ownNanos - compilingNanos))
                    : share;
        };
    }

    @Override
    public void run() {
        report.accept(percent(cpuShare), percent(logFill));
    }

    private static int percent(DoubleSupplier share) {
        return Math.clamp(Math.round(100 * share.getAsDouble()), 0, 100);
    }
}
