package io.tidewater.check.load;

import io.tidewater.check.Testbed;
import io.tidewater.check.client.Http;
import io.tidewater.check.client.Native;
import io.tidewater.check.client.Postgres;
import io.tidewater.check.client.Sql;
import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event.Cut;
import io.tidewater.check.history.Event.Wait;
import io.tidewater.check.history.Event.Write;
import io.tidewater.check.history.History;
import io.tidewater.check.history.Level;
import io.tidewater.check.history.Receipt;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/** What the clients share: the way to the nodes, the history, and the tokens that they pass to one another. */
final class Session {
    final Http http;
    final Native nativeClient;
    final History history;
    final List<String> nodes;
    final int partitions;
    final Sample<Receipt> receipts = new Sample<>();
    final Sample<Receipt> lostReceipts = new Sample<>();
    final Sample<Cut> watermarks = new Sample<>();
    final Sample<Cut> cuts = new Sample<>();
    /** When the latest write that became replicated was sent. */
    final AtomicLong writtenMicros = new AtomicLong(-1);
    /** When the latest complete listing began. */
    final AtomicLong listedMicros = new AtomicLong(-1);

    private final Testbed testbed;
    private final AtomicLong batchIds = new AtomicLong();

    Session(Testbed testbed, Http http, Native nativeClient, History history, int partitions) {
        this.testbed = testbed;
        this.nativeClient = nativeClient;
        this.http = http;
        this.history = history;
        this.nodes = testbed.nodes();
        this.partitions = partitions;
    }

    /** Few are durable, since each one seals a file and so keeps the hot tier short. */
    static Level anyLevel(SplittableRandom random) {
        double choice = random.nextDouble();
        return choice < 0.002 ? Level.DURABLE : choice < 0.25 ? Level.ACCEPTED : Level.REPLICATED;
    }

    static String nameOf(int producer) {
        return "producer-" + producer;
    }

    Postgres newPostgres() {
        return new Postgres(testbed, history);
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

    /** Also one that is dead, paused or cut off: that is where a stale answer would come from. */
    String anyNode(SplittableRandom random) {
        return nodes.get(random.nextInt(nodes.size()));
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
