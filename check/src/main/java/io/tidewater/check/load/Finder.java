package io.tidewater.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.check.client.Sql;
import io.tidewater.check.client.Sql.Answer;
import io.tidewater.check.client.Sql.Question;
import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Event.Cut;
import io.tidewater.check.history.Event.Lookup;
import io.tidewater.check.history.Receipt;
import io.tidewater.check.history.Selection;
import io.tidewater.check.history.Selection.Amounts;
import io.tidewater.check.history.Selection.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Short reads of meters whose rows are arriving, long durable or both, with literals and with parameters. */
final class Finder {
    private static final int MAX_METERS = 5;
    private static final int RECENT_SECONDS = 8;
    private static final int PAST_MIRRORS_ONE_IN = 5;

    private final CheckSession session;
    private final List<Sql> interfaces;
    private final SplittableRandom random;

    Finder(CheckSession session, SplittableRandom random) {
        this.session = session;
        this.interfaces = List.of(session.http, session.nativeClient, session.newPostgres());
        this.random = random;
    }

    void step() {
        step(session.anyNode(random));
    }

    void step(String node) {
        session.receipts.pick().ifPresent(receipt -> {
            int choice = random.nextInt(10);
            Receipt after = choice < 4
                    ? receipt
                    : choice == 4 ? session.lostReceipts.pick().orElse(null) : null;
            Cut at = choice == 5 ? session.cuts.pick().orElse(null) : null;
            Selection selection = selectionNear(receipt.batch(), CheckSession.any(List.of(Shape.values()), random));
            session.history.recordInAnyEra(
                    () -> lookUp(CheckSession.any(interfaces, random), node, selection, after, at));
        });
    }

    /** Asks only this node, and only for what a mirror or a trip may answer. Returns whether it got an answer. */
    boolean rush(String node, Shape shape) {
        return session.receipts
                .pick()
                .map(receipt -> {
                    Selection selection = selectionNear(receipt.batch(), shape);
                    return session.history.recordInAnyEra(() -> lookUp(session.http, node, selection, null, null));
                })
                .filter(lookup -> lookup.call().succeeded())
                .isPresent();
    }

    private Selection selectionNear(Batch batch, Shape shape) {
        if (shape == Shape.SECONDS) {
            return new Selection(shape, List.of(), session.newestSecond() - random.nextInt(RECENT_SECONDS / 2));
        }
        List<Long> meters = new ArrayList<>(List.of(meterNear(batch)));
        for (int more = random.nextInt(4) == 0 ? random.nextInt(MAX_METERS) : 0; more > 0; more--) {
            meters.add(meterNear(session.receipts.pick().map(Receipt::batch).orElse(batch)));
        }
        if (shape.isRecent()) {
            // Now and then one reaches back to rows that a mirror has freed.
            int reach = (shape == Shape.MINUTES ? 10 : 1) * (random.nextInt(2_000) == 0 ? 60 : RECENT_SECONDS);
            return new Selection(shape, meters, session.newestSecond() - random.nextInt(reach));
        }
        boolean bounded = shape != Shape.GROUP && random.nextInt(3) == 0;
        return new Selection(
                shape, meters, bounded ? batch.secondOf(random.nextInt(batch.rows())) + random.nextInt(-1, 2) : null);
    }

    private long meterNear(Batch batch) {
        return random.nextInt(4) == 0
                ? -1 - random.nextInt(Batch.BUSY_METERS)
                : batch.meterOf(random.nextInt(batch.rows()));
    }

    private Lookup lookUp(Sql through, String node, Selection selection, @Nullable Receipt after, @Nullable Cut at) {
        List<Object> parameters = new ArrayList<>();
        Function<Object, String> asParameter = value -> {
            parameters.add(value);
            return "$" + parameters.size();
        };
        String plain = sqlOf(selection, random.nextBoolean() ? asParameter : Batch::literalOf);
        // Mirrors leave a statement in parentheses to the trips, which would otherwise get hardly any lookup.
        String sql = random.nextInt(PAST_MIRRORS_ONE_IN) == 0 ? "(" + plain + ")" : plain;
        Answer answer = through.ask(
                node,
                new Question(
                        sql, parameters, after == null ? null : after.token(), at == null ? null : at.token(), false));
        long[] cut = answer.positions();
        if (cut != null && at == null && random.nextInt(10) == 0) {
            session.cuts.add(new Cut(session.history.era(), answer.cut(), cut));
        }
        Amounts found = answer.rows().valueStream().map(Finder::amountsOf).reduce(Amounts.NONE, Amounts::plus);
        return new Lookup(
                answer.call(), selection, after, at, cut, found, answer.rows().size());
    }

    private String sqlOf(Selection selection, Function<Object, String> spell) {
        List<String> meters = selection.meters().stream()
                .map(session.keys::valueOf)
                .map(spell)
                .toList();
        List<String> conditions = new ArrayList<>();
        if (!meters.isEmpty()) {
            conditions.add(
                    meters.size() == 1
                            ? "meter = " + meters.getFirst()
                            : "meter IN (" + String.join(", ", meters) + ")");
        }
        if (selection.fromSecond() != null) {
            conditions.add((selection.shape() == Shape.MINUTES ? "minute >= " : "ts >= ")
                    + spell.apply(Batch.ORIGIN.plusSeconds(selection.fromSecond())));
        }
        String where = String.join(" AND ", conditions);
        String totals = "SELECT count(*), sum(amount), max(amount) FROM facts WHERE " + where;
        return switch (selection.shape()) {
            case ROWS -> "SELECT amount, ts FROM facts WHERE " + where;
            case TOTAL -> totals;
            case MATCHES -> totals + " AND matches(note, " + spell.apply(Batch.SEARCH) + ")";
            case SECONDS -> totals + " GROUP BY date_trunc('second', ts)";
            case NEWEST -> "SELECT amount, ts FROM facts WHERE " + where + " ORDER BY ts DESC LIMIT 1";
            case GROUP -> "SELECT n, total, most FROM by_meter WHERE " + where;
            case MINUTES -> "SELECT n, total, most FROM by_minute WHERE " + where;
            case WINDOW -> "SELECT amount, note FROM facts WHERE " + where;
        };
    }

    private static Amounts amountsOf(JsonNode row) {
        return row.size() == 2
                ? Amounts.of(row.get(0).asLong())
                : new Amounts(
                        row.get(0).asLong(), row.get(1).asLong(), row.get(2).asLong());
    }
}
