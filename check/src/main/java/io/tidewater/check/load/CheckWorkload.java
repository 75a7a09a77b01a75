package io.tidewater.check.load;

import io.tidewater.check.client.HttpCalls;
import io.tidewater.check.client.Iceberg;
import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Event.Read;
import io.tidewater.check.history.Event.Source;
import io.tidewater.check.history.KeyType;
import io.tidewater.check.history.RecordedHistory;
import io.tidewater.check.history.Selection.Shape;
import io.tidewater.check.testbed.Pause;
import io.tidewater.check.testbed.Testbed;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All the clients of a run, each on a virtual thread. */
public final class CheckWorkload {
    private static final int READERS = 6;
    private static final int POSTGRES_WRITERS = 6;
    private static final long RETAIN_GAP_MILLIS = 500;
    private static final long READ_GAP_MILLIS = 50;
    private static final long FIND_GAP_MILLIS = 20;
    private static final int CROWD = 16;
    private static final long WATCH_GAP_MILLIS = 40;
    private static final long DEFINE_GAP_MILLIS = 1_000;
    private static final long RENAME_GAP_MILLIS = 300;
    private static final long FOLLOW_GAP_MILLIS = 200;
    private static final long LIST_GAP_MILLIS = 1_000;
    /** However large the table grows, an observer rests about as long as it worked, up to this. */
    private static final long MAX_REST_MILLIS = 1_000;
    /** The nodes share this machine. On a small one, observers at full pace keep it so busy that most calls time out. */
    private static final int REST_FACTOR = Math.max(1, 16 / Runtime.getRuntime().availableProcessors());

    private final CheckSession session;
    private final SplittableRandom random;
    private final Iceberg iceberg;
    private final Reader probe;
    private final Finder repeater;
    private final CountDownLatch stopWriting = new CountDownLatch(1);
    private final List<Thread> producers = new ArrayList<>();
    private final List<Thread> observers = new ArrayList<>();
    private final AtomicReference<@Nullable Throwable> crash = new AtomicReference<>();

    public CheckWorkload(
            Testbed testbed,
            HttpCalls http,
            RecordedHistory history,
            int partitions,
            KeyType keys,
            SplittableRandom random)
            throws IOException {
        this.session = new CheckSession(testbed, http, history, partitions, keys);
        this.iceberg = new Iceberg(testbed, http, history);
        this.random = random;
        this.probe = new Reader(session, random.split());
        this.repeater = new Finder(session, new SplittableRandom(0));
    }

    /** Half of the rate is shared evenly, and half by Zipf's law. */
    public void start(int producerCount, int writesPerSecond, int finders) {
        double harmonic = IntStream.rangeClosed(1, producerCount)
                .mapToDouble(rank -> 1.0 / rank)
                .sum();
        for (int number = 0; number < producerCount; number++) {
            double share = 0.5 / producerCount + 0.5 / (number + 1) / harmonic;
            Runnable producer = producerOf(number);
            SplittableRandom pace = random.split();
            producers.add(launch(() -> produce(producer, 1e6 / (share * writesPerSecond), pace)));
        }
        for (int reader = 0; reader < READERS; reader++) {
            observe(new Reader(session, random.split())::step, READ_GAP_MILLIS);
        }
        session.nodes.forEach(node -> observe(new Watcher(session, node, random.split())::step, WATCH_GAP_MILLIS));
        observe(new Definer(session, random.split())::step, DEFINE_GAP_MILLIS);
        observe(new Lister(session, random.split())::step, LIST_GAP_MILLIS);
        observe(new Retainer(session, random.split())::step, RETAIN_GAP_MILLIS);
        observe(new Renamer(session, random.split())::step, RENAME_GAP_MILLIS);
        observe(new Widener(session, random.split())::step, RETAIN_GAP_MILLIS);
        observe(new Rivals(session, random.split())::step, FOLLOW_GAP_MILLIS);
        session.nodes.forEach(node -> observe(new Witness(session, node, random.split())::step, RETAIN_GAP_MILLIS));
        SplittableRandom tidying = random.split();
        observe(() -> session.tidyUp(tidying), RETAIN_GAP_MILLIS);
        observe(new ViewDropper(session, random.split())::step, DEFINE_GAP_MILLIS);
        observe(new Backfiller(session, random.split())::step, DEFINE_GAP_MILLIS);
        if (session.testbed.adminKey() != null) {
            observe(new KeyHolder(session, random.split())::step, DEFINE_GAP_MILLIS);
        }
        startFinders(finders);
        for (AckLevel level : List.of(AckLevel.REPLICATED, AckLevel.DURABLE)) {
            observe(new Follower(session, level, random.split())::step, FOLLOW_GAP_MILLIS);
        }
        session.nodes.forEach(node -> observe(new Counters(session, node)::step, LIST_GAP_MILLIS));
        SplittableRandom outside = random.split();
        observe(() -> readFromOutside(session.anyNode(outside)), LIST_GAP_MILLIS);
        observe(new Corrector(session, random.split())::step, READ_GAP_MILLIS);
        observe(new Remover(session, random.split())::step, DEFINE_GAP_MILLIS);
        observe(new Reviser(session, random.split())::step, DEFINE_GAP_MILLIS);
        observe(new Fencer(session, random.split())::step, DEFINE_GAP_MILLIS);
    }

    /** Besides the steady ones, a crowd asks one node at once, since a node may answer waiting reads together. */
    private void startFinders(int count) {
        for (int finder = 0; finder < count; finder++) {
            observe(new Finder(session, random.split())::step, FIND_GAP_MILLIS);
        }
        List<Finder> crowd = Stream.generate(() -> new Finder(session, random.split()))
                .limit(CROWD)
                .toList();
        SplittableRandom targets = random.split();
        observe(
                () -> {
                    String node = session.anyNode(targets);
                    CheckSession.together(
                            CROWD,
                            index -> IntStream.range(0, count)
                                    .forEach(_ -> crowd.get(index).step(node)));
                },
                MAX_REST_MILLIS);
        observe(new Rush(session, count, random.split())::step, MAX_REST_MILLIS);
    }

    /** A quarter use the Java client, and a few PostgreSQL's protocol. Both have some of the busiest. */
    private Runnable producerOf(int number) {
        if (number % 4 == 1) {
            return new NativeProducer(session, number, random.split())::step;
        }
        return number % 4 == 2 && number / 4 < POSTGRES_WRITERS
                ? new PostgresWriter(session, random.split())::step
                : new HttpProducer(session, number, random.split())::step;
    }

    private void readFromOutside(String node) {
        session.history.record(session.history.era(), () -> {
            Iceberg.Scan scan = iceberg.scan(node, CheckSchema.TABLE);
            return new Read(scan.call(), Source.TABLE, null, null, false, Set.of(), scan.digests());
        });
    }

    public boolean hasWrittenSince(long micros) {
        return session.writtenMicros.get() >= micros;
    }

    public boolean hasListedSince(long micros) {
        return session.listedMicros.get() >= micros;
    }

    /** Makes one recorded read of every partition. It is for one thread only. */
    public boolean canRead(String node, Source source) {
        return probe.canRead(node, source);
    }

    /** On a slow machine the finders ask for no shape often enough to start a mirror. This does. It is for one thread only. */
    public void repeatALookup() {
        IntStream.range(0, CROWD).forEach(_ -> repeater.rush(session.nodes.getFirst(), Shape.GROUP));
    }

    /** Lets each producer settle what it has sent, and send no more. */
    public void stopWriting() {
        stopWriting.countDown();
    }

    public long busyProducers() {
        return producers.stream().filter(Thread::isAlive).count();
    }

    /** Fails if a client died of a bug in the checker, since the history then proves less than it seems to. */
    public void stop() throws InterruptedException, IOException {
        List<Thread> all = new ArrayList<>(producers);
        all.addAll(observers);
        all.forEach(Thread::interrupt);
        for (Thread thread : all) {
            thread.join(Duration.ofSeconds(1));
        }
        Throwable failure = crash.get();
        session.nativeClient.close();
        iceberg.close();
        if (failure != null) {
            throw new IllegalStateException("One of the checker's clients failed: " + failure, failure);
        }
    }

    private void produce(Runnable producer, double meanGapMicros, SplittableRandom pace) {
        try {
            while (!stopWriting.await((long) (pace.nextExponential() * meanGapMicros), TimeUnit.MICROSECONDS)) {
                producer.run();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void observe(Runnable step, long gapMillis) {
        observers.add(launch(() -> {
            while (true) {
                long startMicros = session.history.nowMicros();
                try {
                    step.run();
                } catch (RecordedHistory.EraEnded _) {
                    continue;
                }
                Pause.millis(REST_FACTOR
                        * Math.clamp((session.history.nowMicros() - startMicros) / 1_000, gapMillis, MAX_REST_MILLIS));
            }
        }));
    }

    private Thread launch(Runnable work) {
        return Thread.ofVirtual()
                .uncaughtExceptionHandler((_, failure) -> {
                    if (!(failure instanceof CancellationException)) {
                        crash.compareAndSet(null, failure);
                    }
                })
                .start(work);
    }
}
