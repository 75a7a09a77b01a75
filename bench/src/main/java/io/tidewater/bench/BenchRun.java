package io.tidewater.bench;

import io.tidewater.bench.check.AuditVerdict;
import io.tidewater.bench.check.Question;
import io.tidewater.bench.check.WriteLedger;
import io.tidewater.bench.rows.Pool;
import io.tidewater.bench.workload.Shard;
import io.tidewater.bench.workload.TableSpec;
import io.tidewater.bench.workload.Target;
import io.tidewater.bench.workload.Workload;
import io.tidewater.client.Row;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Deadline;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run of a workload: {@link #prepare}, then {@link #load} once or more, then {@link #audit}. One thread calls. */
final class BenchRun implements AutoCloseable {
    private static final long BUFFER_BYTES = 512 << 20;
    private static final long PRELOAD_ROUND_ROWS = 50_000;
    private static final long LEAD_IN_NANOS = Timeline.SECOND_NANOS / 5;
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration AUDIT_TIMEOUT = Duration.ofMinutes(10);

    /** Longer than the pause that a backfill's merges wait for, and one of those merges. */
    private static final Duration SETTLED_AFTER = Duration.ofSeconds(50);

    private static final Duration SETTLE_PAUSE = Duration.ofSeconds(3);

    private interface Task {
        void run() throws InterruptedException;
    }

    private final Target target;
    private final Shard shard;
    private final int threads;
    private final @Nullable Duration giveUp;
    private final Consumer<String> log;
    private final TidewaterClient client;
    private final Tables tables;
    private final StoreFaults storeFaults;
    private final AuditVerdict verdict;
    private final SplittableRandom random;
    private final List<TableLoad> loads = new ArrayList<>();
    private final List<BatchSource> sources = new ArrayList<>();
    private Workload workload;
    private @Nullable Steering steering;

    /** The workload is this shard's share. With {@code giveUp}, a batch that is not written in that time is dropped. */
    BenchRun(
            Target target,
            Workload workload,
            Shard shard,
            long seed,
            int threads,
            @Nullable Duration giveUp,
            Consumer<String> log) {
        this.target = target;
        this.workload = workload;
        this.shard = shard;
        this.threads = threads;
        this.giveUp = giveUp;
        this.log = log;
        // Producers that give up bound their own batches, and must not wait for one another's buffer space.
        long heapBytes = Runtime.getRuntime().maxMemory();
        client = target.newClient()
                .threads(threads)
                .bufferBytes(giveUp == null ? Math.min(BUFFER_BYTES, heapBytes / 8) : heapBytes / 2)
                .build();
        tables = new Tables(client, shard, seed);
        storeFaults = new StoreFaults(log);
        verdict = new AuditVerdict(log);
        random = new SplittableRandom(seed + shard.index());
    }

    TidewaterClient client() {
        return client;
    }

    /** After {@link #prepare}, it has the names that the tables really got. */
    Workload workload() {
        return workload;
    }

    AuditVerdict verdict() {
        return verdict;
    }

    /** For the loads from now on. */
    void steerBy(Steering given) {
        steering = given;
    }

    /** Creates the tables, draws their values and connects the producers. */
    void prepare() throws InterruptedException {
        workload = tables.create(workload);
        for (TableSpec spec : workload.tables()) {
            Table table = client.table(spec.name());
            WriteLedger ledger = new WriteLedger(table.id(), spec, shard, verdict);
            loads.add(new TableLoad(spec, table, new Pool(spec, random.split()), ledger));
            sources.addAll(Sources.open(loads.getLast(), shard, giveUp, random.split()));
        }
        if (shard.index() == 0) {
            storeFaults.apply(target.storeUrl(), workload.storeFaults());
        }
    }

    /** Writes rows that no figure counts, but that every later answer and the audit must hold. */
    void preload(int table, long rowCount) throws InterruptedException {
        TableLoad load = loads.get(table);
        List<BatchSource> own = sources.stream()
                .filter(source -> source.load.equals(load) && source.stream.level() != Level.DURABLE)
                .toList();
        for (long done = 0; done < rowCount; done += PRELOAD_ROUND_ROWS) {
            // No read is due yet.
            Scoreboard board = new Scoreboard(workload, Timeline.now() + AUDIT_TIMEOUT.toNanos(), 1, log);
            Writer writer = new Writer(own, board, new Readers(client, loads, board), false, random.split());
            Token before = load.ledger().token();
            writer.sendNow(Math.min(PRELOAD_ROUND_ROWS, rowCount - done));
            load.ledger().awaitAcknowledgments();
            load.ledger().forgetPositions();
            for (String stage : load.spec().laterStages()) {
                if (done > 0 && !stage.equals(Level.DURABLE.label())) {
                    Deadline.afterMillis(2 * DRAIN_TIMEOUT.toMillis())
                            .await(client.whenReached(stage, List.of(before), DRAIN_TIMEOUT));
                }
            }
        }
        if (rowCount > 0) {
            drain();
            log.accept(String.format(
                    Locale.ROOT,
                    "Preloaded %,d rows into %s.",
                    rowCount,
                    load.spec().name()));
        }
    }

    /** Writes and reads for a while, then waits until every stage has all the rows. The CPU time covers both. */
    Figures load(int seconds, boolean closedLoop, Consumer<String> progress) throws InterruptedException {
        tables.meetOtherShards();
        ServerUsage usage = new ServerUsage(client);
        usage.sample();
        Scoreboard board = new Scoreboard(workload, Timeline.now() + LEAD_IN_NANOS, seconds, log);
        if (steering != null) {
            board.steerBy(steering);
        }
        Readers readers = new Readers(client, loads, board);
        Monitor monitor = new Monitor(board, usage);

        List<Task> tasks = new ArrayList<>();
        for (List<BatchSource> share : shareOut(sources)) {
            Writer writer = new Writer(share, board, readers, giveUp != null, random.split());
            tasks.add(closedLoop ? writer::runClosedLoop : writer::runOpenLoop);
        }
        for (TableLoad load : loads) {
            tasks.add(() -> monitor.watchLag(load));
            for (Question question : load.ledger().questions()) {
                SplittableRandom own = random.split();
                if (!question.spec().kind().followsWrite()) {
                    tasks.add(() -> readers.runOnSchedule(load, question, own));
                }
            }
        }
        tasks.add(monitor::watchUsage);
        tasks.add(() -> monitor.watchHints(sources));
        tasks.add(() -> monitor.reportProgress(verdict, progress));
        runAll(tasks);

        for (TableLoad load : loads) {
            load.ledger().awaitAcknowledgments();
        }
        readers.finish();
        boolean drained = drain();
        usage.sample();
        return new Figures(board, usage, drained, shard.count());
    }

    /**
     * Waits until no file has changed for a while, and returns the nodes' CPU-seconds up to the last change. That is the cost of the
     * merges which the load has left for later.
     */
    double settle() throws InterruptedException {
        ServerUsage usage = new ServerUsage(client);
        double cpuSeconds = 0;
        List<Long> lastFiles = List.of();
        for (long changedNanos = Timeline.now(); Timeline.now() - changedNanos < SETTLED_AFTER.toNanos(); ) {
            usage.sample();
            Row row = client.query(
                            "SELECT count(*) AS n, coalesce(sum(added_version), 0)::BIGINT AS v FROM system.files")
                    .toList()
                    .getFirst();
            List<Long> files = List.of(row.getLong("n"), row.getLong("v"));
            if (!files.equals(lastFiles)) {
                lastFiles = files;
                changedNanos = Timeline.now();
                cpuSeconds = usage.cpuSeconds();
            }
            Thread.sleep(SETTLE_PAUSE);
        }
        return cpuSeconds;
    }

    void audit() throws InterruptedException {
        for (TableLoad load : loads) {
            load.ledger()
                    .audit(query -> Readers.readAll(
                            client.query(query.after(load.ledger().token()).timeout(AUDIT_TIMEOUT))));
        }
    }

    void dropTables() {
        tables.drop(workload);
    }

    @Override
    public void close() {
        try (storeFaults) {
            client.close();
        } catch (TidewaterException e) {
            log.accept("A producer had stopped: " + e.getMessage());
        }
    }

    private boolean drain() {
        List<CompletableFuture<Void>> waits = new ArrayList<>();
        for (TableLoad load : loads) {
            for (String stage : load.spec().laterStages()) {
                waits.add(client.whenReached(stage, List.of(load.ledger().token()), DRAIN_TIMEOUT));
            }
        }
        try {
            Deadline deadline = Deadline.afterMillis(2 * DRAIN_TIMEOUT.toMillis());
            waits.forEach(deadline::await);
            return true;
        } catch (TidewaterException e) {
            log.accept("Not every stage got all the rows: " + e.getMessage());
            return false;
        }
    }

    private List<List<BatchSource>> shareOut(List<BatchSource> all) {
        int shares = Math.min(threads, all.size());
        return IntStream.range(0, shares)
                .mapToObj(share -> IntStream.iterate(share, index -> index < all.size(), index -> index + shares)
                        .mapToObj(all::get)
                        .toList())
                .toList();
    }

    private static void runAll(List<Task> tasks) throws InterruptedException {
        List<Callable<Boolean>> calls = new ArrayList<>();
        for (Task task : tasks) {
            calls.add(() -> {
                task.run();
                return true;
            });
        }
        try (ExecutorService pool = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().name("bench-", 0).factory())) {
            for (Future<Boolean> result : pool.invokeAll(calls)) {
                result.get();
            }
        } catch (ExecutionException e) {
            throw TidewaterException.from(e);
        }
    }
}
