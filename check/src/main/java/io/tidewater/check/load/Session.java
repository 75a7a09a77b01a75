package io.tidewater.check.load;

import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event.Cut;
import io.tidewater.check.history.Event.Wait;
import io.tidewater.check.history.History;
import io.tidewater.check.history.Receipt;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/** What the clients share: the way to the nodes, the history, and the tokens that they pass to one another. */
final class Session {
    static final long TIMEOUT_MILLIS = 3_000;

    final Http http;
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

    private final AtomicLong batchIds = new AtomicLong();

    Session(Http http, History history, List<String> nodes, int partitions) {
        this.http = http;
        this.history = history;
        this.nodes = nodes;
        this.partitions = partitions;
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
                                http.post(node, "/v1/wait", arguments, TIMEOUT_MILLIS)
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
