package io.tidewater.check;

import io.tidewater.check.client.HttpCalls;
import io.tidewater.check.fault.Clocks;
import io.tidewater.check.fault.FaultKind;
import io.tidewater.check.fault.Injector;
import io.tidewater.check.fault.NetworkFaults;
import io.tidewater.check.fault.Progress;
import io.tidewater.check.fault.Restores;
import io.tidewater.check.fault.Schedule;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.RecordedHistory;
import io.tidewater.check.load.CheckSchema;
import io.tidewater.check.load.CheckWorkload;
import io.tidewater.check.testbed.Testbed;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run, from starting the cluster to killing it. It leaves a history and passes no judgment. */
record CheckRun(
        CheckOptions options,
        Testbed testbed,
        @Nullable NetworkFaults network,
        @Nullable Clocks clocks,
        PrintWriter out) {
    private static final long STOP_MILLIS = 10_000;
    private static final long DDL_MILLIS = 60_000;

    void play(List<FaultKind> kinds, Path historyFile) throws IOException, InterruptedException {
        Thread player = Thread.currentThread();
        CompletableFuture<Boolean> stopped = new CompletableFuture<>();
        // The processes are daemons, and would outlive a run that is cut short. The player stops first, or it would
        // take their end for a crash and start them again.
        Thread reaper = new Thread(() -> {
            player.interrupt();
            stopped.completeOnTimeout(false, STOP_MILLIS, TimeUnit.MILLISECONDS).join();
            killAll();
        });
        Runtime.getRuntime().addShutdownHook(reaper);
        try (RecordedHistory history = new RecordedHistory(historyFile);
                HttpCalls http = new HttpCalls(testbed, history)) {
            history.record(
                    new Event.Began(Event.Began.FORMAT, options.partitions, String.join(" ", options.toArguments())));
            play(kinds, history, http);
            history.record(new Event.Finished());
        } finally {
            stopped.complete(true);
            killAll();
            Runtime.getRuntime().removeShutdownHook(reaper);
        }
    }

    private void play(List<FaultKind> kinds, RecordedHistory history, HttpCalls http)
            throws IOException, InterruptedException {
        SplittableRandom seeds = new SplittableRandom(options.seed);
        Consumer<Event> events = event -> {
            history.record(event);
            out.printf(Locale.ROOT, "%7.1f s  %s%n", history.nowMicros() / 1e6, describe(event, history.nowMicros()));
        };
        CheckWorkload workload =
                new CheckWorkload(testbed, http, history, options.partitions, options.keyType(), seeds.split());
        Progress progress = new Progress(testbed, http, history, workload, events);
        testbed.start(Testbed.STORE);
        testbed.nodes().forEach(testbed::start);
        if (!progress.awaitStore() || !progress.awaitServing()) {
            return;
        }
        createSchema(http);
        try {
            workload.start(options.producers, options.rate, options.finders);
            Restores restores = new Restores(testbed, options.voters, history, progress, events);
            Injector injector = new Injector(testbed, network, clocks, restores, http, history, progress, events);
            Schedule schedule = new Schedule(kinds, testbed.nodes(), injector, progress, seeds.split());
            boolean whole = progress.awaitRecovery();
            long endMicros = history.nowMicros() + options.seconds * 1_000_000L;
            while (whole && history.nowMicros() < endMicros) {
                whole = schedule.playRound();
            }
            if (whole) {
                progress.awaitSeen(options.until);
            }
            // Also after a stall, or the writes that were in doubt just then would count as never settled.
            progress.awaitSettling();
            if (whole) {
                progress.awaitLastReads();
            }
        } finally {
            workload.stop();
        }
    }

    private void createSchema(HttpCalls http) throws IOException {
        for (String sql : CheckSchema.statements(options.partitions, options.keyType())) {
            Call call = http.post(testbed.nodes().getFirst(), "/v1/sql", Map.of("sql", sql), DDL_MILLIS)
                    .call();
            if (call.failure() != null) {
                throw new IOException("The checker's table could not be made: "
                        + call.failure().message());
            }
        }
    }

    private static String describe(Event event, long nowMicros) {
        return switch (event) {
            case Event.Fault fault -> "%s: %.150s".formatted(fault.name(), fault.detail());
            case Event.Recovered recovered ->
                String.format(Locale.ROOT, "  recovered in %.1f s", (nowMicros - recovered.healedMicros()) / 1e6);
            case Event.Stalled stalled -> "STALLED, waiting for " + stalled.waitingFor();
            case Event.Exited exited -> "EXITED: " + exited.process();
            default -> event.toString();
        };
    }

    private void killAll() {
        testbed.kill(testbed.nodes());
        testbed.kill(List.of(Testbed.STORE));
    }
}
