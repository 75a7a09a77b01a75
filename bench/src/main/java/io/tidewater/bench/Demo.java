package io.tidewater.bench;

import static java.util.Objects.requireNonNull;

import io.tidewater.bench.check.AuditVerdict;
import io.tidewater.bench.workload.Shard;
import io.tidewater.bench.workload.TableSpec;
import io.tidewater.bench.workload.Target;
import io.tidewater.bench.workload.Workload;
import io.tidewater.bench.workload.WorkloadFile;
import io.tidewater.client.Producer;
import io.tidewater.client.ProducerOptions;
import io.tidewater.client.Query;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.WriteAck;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;

/** A short tour: streams a small {@code halyard}, follows one write through every stage, and checks the answers. */
public final class Demo {
    /** The nodes and the store share this machine, and most of a cold JVM's time goes to compiling. */
    private static final double SCALE = Runtime.getRuntime().availableProcessors() >= 8 ? 0.01 : 0.002;

    private static final int SECONDS = 14;
    private static final long PAUSE_MILLIS = 7_000;
    /** The followed rows belong to a meter and a feeder that the stream does not have, and its checks leave out. */
    private static final long METER = 9_000_001;

    private static final int FEEDER = 9_001;
    private static final long ENERGY_WH = 1_250;

    private final Target target;
    private final PrintWriter out;
    private int wrongAnswers;

    public Demo(Target target, PrintWriter out) {
        this.target = target;
        this.out = out;
    }

    /** Returns the exit code: 0 if every answer was right. */
    public int run() throws InterruptedException {
        Workload wanted = WorkloadFile.read("halyard").scaled(SCALE);
        long seed = ThreadLocalRandom.current().nextLong(1_000_000);
        try (BenchRun run =
                new BenchRun(target, wanted, new Shard(0, 1, true), seed, 1, null, line -> say("%s", line))) {
            say("Halyard is a made-up power grid, with sensors, meters and repair crews' notes.");
            run.prepare();
            List<TableSpec> tables = run.workload().tables();
            say(
                    "Created %s, %s and %s, with two views and a search index.",
                    tables.stream().map(TableSpec::name).toArray());
            say(
                    "Streaming %,.0f rows/s from %s producers for %s s, while dashboards query them.",
                    wanted.rowsPerSecond(), wanted.producers(), SECONDS);
            FutureTask<Figures> load = new FutureTask<>(() -> run.load(SECONDS, false, _ -> {}));
            Thread.ofPlatform().daemon().start(load);
            Thread.sleep(PAUSE_MILLIS);
            followReading(run.client(), tables.get(1));
            followNote(run.client(), tables.get(2));
            Figures figures = load.get();
            run.audit();
            return conclude(figures, run.verdict());
        } catch (ExecutionException e) {
            throw TidewaterException.from(e);
        }
    }

    private void followReading(TidewaterClient client, TableSpec meters) {
        String view = requireNonNull(meters.view());
        say("%nFollow one write. Meter %s reports %s Wh:", METER, ENERGY_WH);
        Table table = client.table(meters.name());
        try (Producer producer = table.producer(ProducerOptions.named("demo").level(Level.ACCEPTED))) {
            ColumnBatch reading = table.newBatch()
                    .addRow(METER, Instant.now(), FEEDER, ENERGY_WH, 229.8, 5.4, 0)
                    .buildForWrite();
            long startNanos = Timeline.now();
            WriteAck ack = producer.send(reading).join();
            long acceptedNanos = Timeline.now();
            Token token = producer.flush().join();
            long replicatedNanos = Timeline.now();
            CompletableFuture<Long> queryable = timeOf(client, "queryable", token);
            CompletableFuture<Long> inView = timeOf(client, "view:" + view, token);
            CompletableFuture<Long> durable = timeOf(client, "durable", token);

            stage(
                    acceptedNanos - startNanos,
                    "accepted",
                    "the leader of partition %s gave it a position".formatted(ack.partition()));
            stage(replicatedNanos - startNanos, "replicated", "it is on the disks of two nodes");
            stage(queryable.join() - startNanos, "queryable", "SQL on any node sees it");
            stage(inView.join() - startNanos, "view", view + " has added it up");
            stage(durable.join() - startNanos, "durable", "it is in an Iceberg snapshot in the object store");

            say("%nA query that carries its token, %s, sees it exactly once:", token);
            ask(
                    client,
                    token,
                    "SELECT energy_wh FROM %s WHERE meter_id = %s".formatted(meters.name(), METER),
                    ENERGY_WH);
            ask(client, token, "SELECT total FROM %s WHERE feeder_id = %s".formatted(view, FEEDER), ENERGY_WH);
        }
    }

    private void followNote(TidewaterClient client, TableSpec notes) {
        String note = "Oil leak at the transformer on Mill Lane";
        say("%nA crew writes \"%s\", and searches with that write's token:", note);
        try (Producer producer = client.table(notes.name()).producer("demo")) {
            producer.add(METER, Instant.now(), FEEDER, 4, note);
            String sql =
                    "SELECT note FROM %s WHERE matches(note, 'transformer AND \"oil leak\"')".formatted(notes.name());
            ask(client, producer.flush().join(), sql, note);
        }
    }

    private static CompletableFuture<Long> timeOf(TidewaterClient client, String stage, Token token) {
        return client.whenReached(stage, List.of(token)).thenApply(_ -> Timeline.now());
    }

    private void stage(long nanos, String name, String meaning) {
        say("  %,8.1f ms  %-10s  %s", nanos / 1e6, name, meaning);
    }

    private void ask(TidewaterClient client, Token token, String sql, Object expected) {
        long startNanos = Timeline.now();
        List<String> answer = client.query(Query.of(sql).after(token)).toList().stream()
                .map(row -> String.valueOf(row.get(0)))
                .toList();
        double millis = (Timeline.now() - startNanos) / 1e6;
        boolean right = answer.equals(List.of(expected.toString()));
        wrongAnswers += right ? 0 : 1;
        say("  %s", sql);
        say("    %s  (%s, %,.0f ms)", String.join(", ", answer), right ? "right" : "WRONG", millis);
    }

    private int conclude(Figures figures, AuditVerdict verdict) {
        long failures = figures.board().latencies().values().stream()
                .mapToLong(LatencyRecorder::failures)
                .sum();
        long wrong = wrongAnswers + verdict.wrongAnswers();
        say(
                "%nMeanwhile %,d rows were written, half of the batches acknowledged within %.1f ms.",
                figures.rows(),
                requireNonNull(figures.board().latencies().get(Scoreboard.ACK)).millisAt(50));
        if (wrong + failures + verdict.uncheckedAnswers() > 0 || !figures.drained()) {
            say(
                    "Something is amiss: %s answers were wrong, %s could not be checked and %s calls failed.",
                    wrong, verdict.uncheckedAnswers(), failures);
            return 1;
        }
        say(
                "All %,d answers matched what was written, including an audit of every table, view and index.",
                verdict.rightAnswers());
        return 0;
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void say(String pattern, Object... values) {
        out.println(String.format(Locale.ROOT, pattern, values));
        out.flush();
    }
}
