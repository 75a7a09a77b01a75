package io.tidewater.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.check.client.HttpCalls.Reply;
import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Event.Listing;
import io.tidewater.check.history.Placed;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Lists every batch in the table once in each era, as the table grows. All other answers are held against this. */
final class Lister {
    private static final int PAGE_BATCHES = 100_000;
    private static final long TIMEOUT_MILLIS = 15_000;

    private final CheckSession session;
    private final SplittableRandom random;
    private final long[] listed;
    private int era;

    Lister(CheckSession session, SplittableRandom random) {
        this.session = session;
        this.random = random;
        this.listed = new long[session.partitions];
    }

    void step() {
        if (era != session.history.era()) {
            era = session.history.era();
            Arrays.fill(listed, 0);
        }
        Listing page;
        do {
            page = session.history.record(era, this::nextPage);
            page.batches().forEach(placed -> listed[placed.partition()] = placed.last());
        } while (page.call().succeeded() && !page.complete());
        if (page.complete()) {
            session.listedMicros.set(page.call().startMicros());
        }
    }

    private Listing nextPage() {
        Reply reply = session.http.post(
                session.anyNode(random),
                "/v1/sql",
                Map.of("sql", CheckSchema.listing(listed, PAGE_BATCHES)),
                TIMEOUT_MILLIS);
        List<Placed> batches =
                reply.body().path("rows").valueStream().map(Lister::placedOf).toList();
        return new Listing(reply.call(), batches, reply.call().succeeded() && batches.size() < PAGE_BATCHES);
    }

    private static Placed placedOf(JsonNode row) {
        Batch batch =
                new Batch(row.get(0).asLong(), row.get(1).asInt(), row.get(2).asLong());
        return new Placed(batch, row.get(3).asInt(), row.get(7).asLong(), Reader.digestAt(row, 4));
    }
}
