package io.tidewater.server.observe;

import java.nio.file.Path;
import java.util.function.IntConsumer;

/**
 * How busy the cores on which this node may run have been in the last seconds, in percent. Only Linux says. Nodes that share their cores
 * report the same, and so never move work to one another because of it.
 */
public final class MachineLoad implements Runnable {
    public static final long PERIOD_MILLIS = 1_000;

    private final AllowedCores cores;
    private final IntConsumer report;
    private double percent;

    public MachineLoad(Path proc, IntConsumer report) {
        this.cores = new AllowedCores(proc);
        this.report = report;
    }

    @Override
    public void run() {
        AllowedCores.Ticks ticks = cores.passed();
        if (ticks.total() > 0) {
            // What a virtual machine's host takes counts twice: it also delays threads that have no rival here.
            long busy = Math.max(0, ticks.total() - ticks.idle() + ticks.stolen());
            percent = (percent + 100.0 * busy / ticks.total()) / 2;
            report.accept((int) Math.round(percent));
        }
    }
}
