package io.tidewater.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.check.client.Sql;
import io.tidewater.check.client.Sql.Answer;
import io.tidewater.check.client.Sql.Question;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Digest;
import io.tidewater.check.history.Event.Cut;
import io.tidewater.check.history.Event.Read;
import io.tidewater.check.history.Event.Source;
import io.tidewater.check.history.Receipt;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Queries and waits of every kind and through every interface, with tokens that are fresh, old or lost. */
final class Reader {
    private static final List<Source> WHOLE_SOURCES = List.of(Source.TABLE, Source.VIEW, Source.SEARCH, Source.TIME);

    private final CheckSession session;
    private final List<Sql> interfaces;
    private final SplittableRandom random;

    Reader(CheckSession session, SplittableRandom random) {
        this.session = session;
        this.interfaces = session.newInterfaces();
        this.random = random;
    }

    void step() {
        String node = session.anyNode(random);
        Source source = WHOLE_SOURCES.get(random.nextInt(WHOLE_SOURCES.size()));
        boolean staleOk = random.nextInt(3) == 0;
        switch (random.nextInt(9)) {
            case 0 -> read(node, source, null, null, staleOk);
            case 1 -> anyReceipt().ifPresent(receipt -> read(node, source, receipt, null, staleOk));
            case 2 -> anyReceipt().ifPresent(receipt -> read(node, Source.KEY, receipt, null, staleOk));
            case 3, 4 -> session.watermarks.pick().ifPresent(cut -> read(node, source, null, cut, false));
            case 5 -> session.cuts.pick().ifPresent(cut -> read(node, source, null, cut, false));
            case 6 -> readTableWith(node, source == Source.TABLE ? Source.VIEW : source);
            case 7 -> anyCut().ifPresent(one -> anyCut().ifPresent(other -> readSince(node, source, one, other)));
            default ->
                anyReceipt().ifPresent(receipt -> {
                    String stage = CheckSchema.STAGES.get(random.nextInt(CheckSchema.STAGES.size()));
                    session.await(session.history.era(), node, receipt, stage);
                });
        }
    }

    /** Returns whether the node answered over HTTP. */
    boolean canRead(String node, Source source) {
        return read(session.http, node, source, null, null, false);
    }

    private void read(String node, Source source, @Nullable Receipt after, @Nullable Cut at, boolean staleOk) {
        read(anyInterface(), node, source, after, at, staleOk);
    }

    private boolean read(
            Sql sql, String node, Source source, @Nullable Receipt after, @Nullable Cut at, boolean staleOk) {
        Question question = new Question(
                CheckSchema.digests(source, after == null ? 0 : after.batch().id()),
                after == null ? null : after.token(),
                at == null ? null : at.token(),
                staleOk);
        Call call = session.history
                .record(session.history.era(), () -> {
                    Answer answer = sql.ask(node, question);
                    if (source == Source.TABLE && !answer.cut().isEmpty()) {
                        session.cuts.add(cutOf(answer));
                    }
                    return new Read(
                            answer.call(), source, after, at, staleOk, answer.behind(), digestsOf(answer, source));
                })
                .call();
        if (after != null && call.failedWith(Call.POSITION_LOST)) {
            session.lostReceipts.add(after);
        }
        return call.succeeded();
    }

    /** One query has one cut, so its second part is recorded as a read at the cut that its first part shows. */
    private void readTableWith(String node, Source other) {
        Question both =
                Question.of(CheckSchema.digests(Source.TABLE, 0) + " UNION ALL " + CheckSchema.digests(other, 0));
        session.history.record(session.history.era(), () -> {
            Answer answer = anyInterface().ask(node, both);
            if (answer.call().succeeded()) {
                session.history.record(
                        new Read(answer.call(), other, null, cutOf(answer), false, Set.of(), digestsOf(answer, other)));
            }
            return new Read(
                    answer.call(), Source.TABLE, null, null, false, answer.behind(), digestsOf(answer, Source.TABLE));
        });
    }

    /** Between two cuts if one is nowhere beyond the other, and else from one of them on. */
    private void readSince(String node, Source source, Cut one, Cut other) {
        Cut since = isWithin(other, one) ? other : one;
        Cut at = isWithin(one, other) ? other : isWithin(other, one) ? one : null;
        session.history.recordInAnyEra(() ->
                Follower.ask(anyInterface(), node, source, null, since, at).event());
    }

    private static boolean isWithin(Cut earlier, Cut later) {
        return earlier.era() == later.era()
                && !earlier.token().equals(later.token())
                && IntStream.range(0, earlier.positions().length)
                        .allMatch(partition -> earlier.positions()[partition] <= later.positions()[partition]);
    }

    private Optional<Cut> anyCut() {
        return (random.nextBoolean() ? session.cuts : session.watermarks).pick();
    }

    private Optional<Receipt> anyReceipt() {
        return random.nextInt(5) == 0 ? session.lostReceipts.pick() : session.receipts.pick();
    }

    private Sql anyInterface() {
        return interfaces.get(random.nextInt(interfaces.size()));
    }

    private Cut cutOf(Answer answer) {
        long[] positions = new long[session.partitions];
        digestsOf(answer, Source.TABLE).forEach((partition, digest) -> positions[partition] = digest.last());
        return new Cut(session.history.era(), answer.cut(), positions);
    }

    static Map<Integer, Digest> digestsOf(Answer answer, Source source) {
        Map<Integer, Digest> digests = new TreeMap<>();
        for (JsonNode row : answer.rows()) {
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
