package io.tidewater.server.observe;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * How busy the whole machine has been in the last seconds, in percent. Only Linux says. Nodes that share a machine report
 * the same, and so never move work to one another because of it.
 */
public final class MachineLoad implements Runnable {
    public static final long PERIOD_MILLIS = 1_000;

    // Among the times in the first line. Those after the stolen time are part of earlier ones.
    private static final int IDLE = 3;
    private static final int WAITING_FOR_DISK = 4;
    private static final int STOLEN = 7;

    private final Path statFile;
    private final IntConsumer report;
    private long[] before = new long[0];
    private double percent;

    public MachineLoad(Path statFile, IntConsumer report) {
        this.statFile = statFile;
        this.report = report;
    }

    @Override
    public void run() {
        long[] now = read();
        if (now.length > STOLEN && before.length > STOLEN) {
            long[] ticks = new long[STOLEN + 1];
            Arrays.setAll(ticks, field -> Math.max(0, now[field] - before[field]));
            long total = Arrays.stream(ticks).sum();
            // What a virtual machine's host takes counts twice: it also delays threads that have no rival here.
            long busy = total - ticks[IDLE] - ticks[WAITING_FOR_DISK] + ticks[STOLEN];
            percent = (percent + 100.0 * busy / Math.max(1, total)) / 2;
            report.accept((int) Math.round(percent));
        }
        before = now;
    }

    private long[] read() {
        try (BufferedReader lines = Files.newBufferedReader(statFile)) {
            return Arrays.stream(String.valueOf(lines.readLine()).split(" +"))
                    .skip(1)
                    .mapToLong(Long::parseLong)
                    .toArray();
        } catch (IOException _) {
            return new long[0];
        }
    }
}
