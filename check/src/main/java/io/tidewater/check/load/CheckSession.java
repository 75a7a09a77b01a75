package io.tidewater.check.load;

import io.tidewater.check.client.HttpCalls;
import io.tidewater.check.client.HttpCalls.Reply;
import io.tidewater.check.client.Native;
import io.tidewater.check.client.Postgres;
import io.tidewater.check.client.Sql;
import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.Event.Cut;
import io.tidewater.check.history.Event.Naming;
import io.tidewater.check.history.Event.Wait;
import io.tidewater.check.history.Event.Write;
import io.tidewater.check.history.KeyType;
import io.tidewater.check.history.Receipt;
import io.tidewater.check.history.RecordedHistory;
import io.tidewater.check.testbed.Pause;
import io.tidewater.check.testbed.Testbed;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** What the clients share: the way to the nodes, the history, and the tokens that they pass to one another. */
final class CheckSession {
    /** A statement that takes a name or a key away may have to outwait a node that is cut off. */
    private static final long STATEMENT_MILLIS = 45_000;

    private static final long HEALTH_MILLIS = 500;

    final Testbed testbed;
    final HttpCalls http;
    final Native nativeClient;
    final RecordedHistory history;
    final List<String> nodes;
    final int partitions;
    final KeyType keys;
    final Sample<Receipt> receipts = new Sample<>();
    final Sample<Receipt> lostReceipts = new Sample<>();
    final Sample<Cut> watermarks = new Sample<>();
    final Sample<Cut> cuts = new Sample<>();
    /** Tables that may exist, and that no client uses any more. */
    final Queue<String> abandoned = new ConcurrentLinkedQueue<>();
    /** When the latest write that became replicated was sent. */
    final AtomicLong writtenMicros = new AtomicLong(-1);
    /** When the latest complete listing began. */
    final AtomicLong listedMicros = new AtomicLong(-1);

    private final AtomicLong batchIds = new AtomicLong();
    private volatile boolean hasEdits;

    CheckSession(Testbed testbed, HttpCalls http, RecordedHistory history, int partitions, KeyType keys) {
        this.keys = keys;
        this.testbed = testbed;
        this.nativeClient = new Native(testbed, history, testbed.adminKey());
        this.http = http;
        this.history = history;
        this.nodes = testbed.nodes();
        this.partitions = partitions;
    }

    /** Few are durable, since each one seals a file and so keeps the hot tier short. */
    static AckLevel anyLevel(SplittableRandom random) {
        double choice = random.nextDouble();
        return choice < 0.002 ? AckLevel.DURABLE : choice < 0.25 ? AckLevel.ACCEPTED : AckLevel.REPLICATED;
    }

    static String nameOf(int producer) {
        return "producer-" + producer;
    }

    Postgres newPostgres() {
        return new Postgres(testbed, history, testbed.adminKey());
    }

    /** For one thread to choose from. HTTP is there twice, since only it both names the node and takes stale reads. */
    List<Sql> newInterfaces() {
        return List.of(http, http, nativeClient, newPostgres());
    }

    /** Lets the readers use a write's token. */
    void offer(Write write) {
        if (write.receipt() != null) {
            receipts.add(write.receipt());
        }
    }

    Batch newBatch(int producer, long sequence) {
        return new Batch(batchIds.getAndIncrement(), producer, sequence);
    }

    /** The time of the rows that are being sent. */
    long newestSecond() {
        return new Batch(batchIds.get(), Batch.NO_PRODUCER, 0).second();
    }

    /** Also one that is dead, paused or cut off: that is where a stale answer would come from. */
    String anyNode(SplittableRandom random) {
        return nodes.get(random.nextInt(nodes.size()));
    }

    /** The node that says that it leads the controller, where a statement is likely to succeed during a fault. */
    private Optional<String> controller(SplittableRandom random) {
        String named = http.get(anyNode(random), "/health", HEALTH_MILLIS)
                .body()
                .path("controller")
                .asText();
        return Optional.of(named)
                .filter(nodes::contains)
                .filter(node -> http.get(node, "/health", HEALTH_MILLIS)
                        .body()
                        .path("controller")
                        .asText()
                        .equals(node));
    }

    /** Waits for a controller, and then as long as any statement may take. */
    <T extends Event> T administer(
            SplittableRandom random, String path, Map<String, ?> arguments, Function<Reply, T> event) {
        Optional<String> found = controller(random);
        for (; found.isEmpty(); found = controller(random)) {
            Pause.millis(HEALTH_MILLIS);
        }
        String node = found.get();
        return history.recordInAnyEra(() -> event.apply(http.post(node, path, arguments, STATEMENT_MILLIS)));
    }

    <T extends Event> T define(SplittableRandom random, String sql, Function<Call, T> event) {
        return administer(random, "/v1/sql", Map.of("sql", sql), reply -> event.apply(reply.call()));
    }

    /** Whether a statement may name a producer. Below feature level 7, a node of 0.5.0 would ignore it. */
    boolean hasEdits(SplittableRandom random) {
        if (!hasEdits) {
            Sql.Question question = Sql.Question.of("FROM system.nodes WHERE feature_level >= 7");
            if (!http.ask(anyNode(random), question).rows().isEmpty()) {
                hasEdits = true;
            }
        }
        return hasEdits;
    }

    /** Drops one abandoned table. It has a thread of its own, since a drop is slow just when the others have work. */
    void tidyUp(SplittableRandom random) {
        String table = abandoned.peek();
        if (table != null
                && define(
                                random,
                                "DROP TABLE IF EXISTS " + table + " PURGE",
                                call -> new Naming(call, Naming.Change.DROP, table, null, null))
                        .call()
                        .succeeded()) {
            abandoned.remove();
        }
    }

    /** Runs the tasks at once, and returns when all have ended. */
    static void together(int tasks, IntConsumer task) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Object> ended : threads.invokeAll(IntStream.range(0, tasks)
                    .mapToObj(index -> Executors.callable(() -> task.accept(index)))
                    .toList())) {
                ended.get();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException();
        } catch (ExecutionException e) {
            Pause.endIfInterrupted();
            throw e.getCause() instanceof RecordedHistory.EraEnded ended
                    ? ended
                    : new IllegalStateException(e.getCause());
        }
    }

    static <T> T any(List<T> choices, SplittableRandom random) {
        return choices.get(random.nextInt(choices.size()));
    }

    Call await(int era, String node, Receipt receipt, String stage) {
        Map<String, ?> arguments = Map.of("tokens", List.of(receipt.token()), "stage", stage);
        Call call = history.record(
                        era,
                        () -> new Wait(
                                http.post(node, "/v1/wait", arguments, Sql.TIMEOUT_MILLIS)
                                        .call(),
                                receipt,
                                stage))
                .call();
        if (call.failedWith(Call.POSITION_LOST)) {
            lostReceipts.add(receipt);
        }
        return call;
    }
}
