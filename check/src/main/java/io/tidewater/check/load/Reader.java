package io.tidewater.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Digest;
import io.tidewater.check.history.Event.Cut;
import io.tidewater.check.history.Event.Read;
import io.tidewater.check.history.Event.Source;
import io.tidewater.check.history.Receipt;
import io.tidewater.check.load.Http.Reply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Queries and waits of every kind, with tokens that are fresh, old or lost. */
final class Reader {
    private static final List<Source> WHOLE_SOURCES = List.of(Source.TABLE, Source.VIEW, Source.SEARCH, Source.TIME);

    private final Session session;
    private final SplittableRandom random;

    Reader(Session session, SplittableRandom random) {
        this.session = session;
        this.random = random;
    }

    void step() {
        String node = session.anyNode(random);
        Source source = WHOLE_SOURCES.get(random.nextInt(WHOLE_SOURCES.size()));
        boolean staleOk = random.nextInt(3) == 0;
        switch (random.nextInt(8)) {
            case 0 -> read(node, source, null, null, staleOk);
            case 1 -> anyReceipt().ifPresent(receipt -> read(node, source, receipt, null, staleOk));
            case 2 -> anyReceipt().ifPresent(receipt -> read(node, Source.KEY, receipt, null, staleOk));
            case 3, 4 -> session.watermarks.pick().ifPresent(cut -> read(node, source, null, cut, false));
            case 5 -> session.cuts.pick().ifPresent(cut -> read(node, source, null, cut, false));
            case 6 -> readTableWith(node, source == Source.TABLE ? Source.VIEW : source);
            default ->
                anyReceipt().ifPresent(receipt -> {
                    String stage = Schema.STAGES.get(random.nextInt(Schema.STAGES.size()));
                    session.await(session.history.era(), node, receipt, stage);
                });
        }
    }

    /** Returns whether the node answered. */
    boolean read(String node, Source source, @Nullable Receipt after, @Nullable Cut at, boolean staleOk) {
        Map<String, Object> arguments = new HashMap<>();
        arguments.put(
                "sql", Schema.digests(source, after == null ? 0 : after.batch().id()));
        arguments.put("stale_ok", staleOk);
        if (after != null) {
            arguments.put("after", List.of(after.token()));
        }
        if (at != null) {
            arguments.put("at", List.of(at.token()));
        }
        Call call = session.history
                .record(session.history.era(), () -> {
                    Reply reply = query(node, arguments);
                    Read read = new Read(
                            reply.call(), source, after, at, staleOk, behindOf(reply), digestsOf(reply, source));
                    if (source == Source.TABLE && reply.call().succeeded()) {
                        session.cuts.add(cutOf(reply));
                    }
                    return read;
                })
                .call();
        if (after != null && call.failedWith(Call.POSITION_LOST)) {
            session.lostReceipts.add(after);
        }
        return call.succeeded();
    }

    /** One query has one cut, so its second part is recorded as a read at the cut that its first part shows. */
    private void readTableWith(String node, Source other) {
        String sql = Schema.digests(Source.TABLE, 0) + " UNION ALL " + Schema.digests(other, 0);
        session.history.record(session.history.era(), () -> {
            Reply reply = query(node, Map.of("sql", sql));
            if (reply.call().succeeded()) {
                session.history.record(
                        new Read(reply.call(), other, null, cutOf(reply), false, Set.of(), digestsOf(reply, other)));
            }
            return new Read(
                    reply.call(), Source.TABLE, null, null, false, behindOf(reply), digestsOf(reply, Source.TABLE));
        });
    }

    private Optional<Receipt> anyReceipt() {
        return random.nextInt(5) == 0 ? session.lostReceipts.pick() : session.receipts.pick();
    }

    private Reply query(String node, Map<String, ?> arguments) {
        return session.http.post(node, "/v1/sql", arguments, Session.TIMEOUT_MILLIS);
    }

    private Cut cutOf(Reply reply) {
        long[] positions = new long[session.partitions];
        digestsOf(reply, Source.TABLE).forEach((partition, digest) -> positions[partition] = digest.last());
        return new Cut(session.history.era(), reply.body().path("cut").asText(), positions);
    }

    private static Set<Integer> behindOf(Reply reply) {
        Set<Integer> behind = new TreeSet<>();
        reply.body()
                .path("behind")
                .forEach(laggard -> behind.add(laggard.path("partition").asInt()));
        return behind;
    }

    private static Map<Integer, Digest> digestsOf(Reply reply, Source source) {
        Map<Integer, Digest> digests = new TreeMap<>();
        for (JsonNode row : reply.body().path("rows")) {
            if (row.get(0).asText().equals(source.name())) {
                digests.merge(row.get(1).asInt(), digestAt(row, 2), Digest::plus);
            }
        }
        return digests;
    }

    static Digest digestAt(JsonNode row, int column) {
        return new Digest(
                row.get(column).asLong(),
                row.get(column + 1).asLong(),
                row.get(column + 2).asLong());
    }
}
