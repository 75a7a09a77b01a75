package io.tidewater.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.check.client.Sql;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event.RecentIncrement;
import io.tidewater.check.history.Event.RecentRead;
import io.tidewater.check.history.Event.RecentWrite;
import io.tidewater.check.history.Span;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the numbers from 0, with the time, to a table that keeps them for seconds. It reads that table with its view,
 * now, at earlier cuts and since them. Each number is durable before the next is sent, so that a restore takes none back.
 */
final class Retainer {
    private static final int KEPT_CUTS = 8;
    /** More than are written within the retention. */
    private static final long LOOKED_UP = 24;

    private record Earlier(String cut, Span rows) {}

    private final CheckSession session;
    private final List<Sql> interfaces;
    private final SplittableRandom random;
    /** By number. */
    private final List<Instant> times = new ArrayList<>();

    private final Deque<Earlier> cuts = new ArrayDeque<>();

    /** It is read from until retention has overtaken it. */
    private @Nullable Earlier start;

    private int written;

    Retainer(CheckSession session, SplittableRandom random) {
        this.session = session;
        this.interfaces = session.newInterfaces();
        this.random = random;
    }

    void step() {
        if (session.history.record(session.history.era(), this::write).call().succeeded()) {
            written++;
        }
        session.history.record(session.history.era(), () -> read(null));
        if (!cuts.isEmpty()) {
            Earlier earlier = List.copyOf(cuts).get(random.nextInt(cuts.size()));
            session.history.record(session.history.era(), () -> read(earlier));
        }
        if (start == null && !cuts.isEmpty() && cuts.getFirst().rows().rows() > 0) {
            start = cuts.getFirst();
        }
        Earlier since = start;
        if (since != null) {
            session.history.record(session.history.era(), () -> readSince(since));
        }
        session.history.within(session.history.era(), this::lookUp);
    }

    private RecentIncrement readSince(Earlier since) {
        Sql.Answer answer =
                ask(new Sql.Question(CheckSchema.RECENT_SPANS, List.of(), null, null, false, since.cut(), null));
        if (answer.call().failedWith(Call.CUT_EXPIRED) || answer.call().failedWith(Call.POSITION_LOST)) {
            start = null;
        }
        int first = Math.toIntExact(since.rows().last() + 1);
        JsonNode row = answer.rows().path(0);
        return new RecentIncrement(
                answer.call(),
                Span.of(Math.max(0, written - first), first, written - 1),
                first,
                first < times.size() && !times.get(first).isAfter(Instant.now().minus(CheckSchema.RETENTION)),
                spanAt(row, 0),
                spanAt(row, 3));
    }

    /** Looks up the last numbers by key, and then scans for them at the cut of that answer. */
    private void lookUp() {
        String numbers = LongStream.rangeClosed(written - LOOKED_UP, written)
                .mapToObj(Long::toString)
                .collect(Collectors.joining(", ", "(", ")"));
        String select = "SELECT count(*), min(n), max(n) FROM " + CheckSchema.RECENT;
        Sql.Answer lookup = ask(Sql.Question.of(select + " WHERE n IN " + numbers));
        Span found = spanAt(lookup.rows().path(0), 0);
        session.history.record(new RecentRead(lookup.call(), false, young(), found, found));
        if (!lookup.cut().isEmpty()) {
            Sql.Answer scan = ask(new Sql.Question(select + " WHERE n // 1 IN " + numbers, null, lookup.cut(), false));
            Span scanned = spanAt(scan.rows().path(0), 0);
            session.history.record(new RecentRead(scan.call(), true, found, scanned, scanned));
        }
    }

    private Sql.Answer ask(Sql.Question question) {
        return CheckSession.any(interfaces, random).ask(session.anyNode(random), question);
    }

    private RecentWrite write() {
        if (times.size() == written) {
            times.add(Instant.now());
        }
        String path = "/v1/tables/%s/rows?producer=clock&sequence=%s&level=durable&timeout_ms=%s"
                .formatted(CheckSchema.RECENT, written, Sql.TIMEOUT_MILLIS);
        String csv = "n,ts\n%s,%s\n".formatted(written, times.getLast());
        return new RecentWrite(session.http
                .post(session.anyNode(random), path, "text/csv", csv, Sql.TIMEOUT_MILLIS)
                .call());
    }

    private RecentRead read(@Nullable Earlier earlier) {
        Sql.Question question =
                new Sql.Question(CheckSchema.RECENT_SPANS, null, earlier == null ? null : earlier.cut(), false);
        Sql.Answer answer = ask(question);
        JsonNode row = answer.rows().path(0);
        Span table = spanAt(row, 0);
        if (earlier == null && !answer.cut().isEmpty()) {
            cuts.addFirst(new Earlier(answer.cut(), table));
            if (cuts.size() > KEPT_CUTS) {
                cuts.removeLast();
            }
        }
        return new RecentRead(
                answer.call(), earlier != null, earlier == null ? young() : earlier.rows(), table, spanAt(row, 3));
    }

    /** The acknowledged rows that retention cannot have reached yet. */
    private Span young() {
        Instant oldest = Instant.now().minus(CheckSchema.RETENTION);
        int first = written;
        while (first > 0 && times.get(first - 1).isAfter(oldest)) {
            first--;
        }
        return Span.of(written - first, first, written - 1);
    }

    private static Span spanAt(JsonNode row, int column) {
        return Span.of(
                row.path(column).asLong(),
                row.path(column + 1).asLong(),
                row.path(column + 2).asLong());
    }
}
