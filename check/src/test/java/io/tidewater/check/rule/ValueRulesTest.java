package io.tidewater.check.rule;

import static io.tidewater.check.rule.Stories.A;
import static io.tidewater.check.rule.Stories.LOST;
import static io.tidewater.check.rule.Stories.allows;
import static io.tidewater.check.rule.Stories.catches;
import static io.tidewater.check.rule.Story.error;

import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Call.Failure;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.Event.GaugeRead;
import io.tidewater.check.history.Gauge;
import io.tidewater.check.history.ObservedRead;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** The rules for widened values, for primary keys, and for the holders of one producer ID. */
class ValueRulesTest {
    private static final Gauge WIDE = Gauge.of(1, 0, true);
    private static final String EXACT = "1.23456794125E8";

    @TestFactory
    Stream<DynamicTest> values() {
        return Stream.of(
                allows("a value in any spelling", story -> read(story, null, false, EXACT)),
                catches("ValuesKept", "a narrowed value", story -> read(story, null, false, "1.2345679E8")),
                catches("ValuesKept", "a value that is no number", story -> read(story, null, false, "Infinity")),
                catches("ValuesKept", "a row twice", story -> read(story, null, false, EXACT, EXACT)),
                catches("ValuesKept", "a missing row", story -> read(story, null, false)),
                catches("ValuesKept", "a lost token that is honoured", story -> read(story, null, true)),
                catches("ErrorsProper", "a row lost with no restore", story -> read(story, LOST, false)),
                allows(
                        "a replicated row lost in a restore",
                        story -> read(write(story, AckLevel.REPLICATED), LOST, true)),
                catches(
                        "ValuesKept",
                        "a durable row lost in a restore",
                        story -> read(write(story, AckLevel.DURABLE), LOST, true)));
    }

    @TestFactory
    Stream<DynamicTest> corrections() {
        List<ObservedRead> sent = ObservedRead.ofBatch(0);
        List<ObservedRead> winners = List.copyOf(sent.stream()
                .collect(Collectors.toMap(
                        row -> List.of(row.meter(), row.slot()),
                        row -> row,
                        (first, later) -> first.version() > later.version() ? first : later))
                .values());
        long[] once = {sent.size(), 0};
        long[] twice = {sent.size(), sent.size()};
        String rule = "CorrectionsExact";
        return Stream.of(
                allows("each key once", story -> resent(story, null, twice, winners, List.of())),
                allows("a row that replaces its copy", story -> resent(story, once, twice, winners, winners)),
                catches(
                        rule,
                        "a replaced row",
                        story -> resent(
                                story,
                                null,
                                twice,
                                Stream.concat(winners.stream(), Stream.of(winners.getFirst()))
                                        .toList(),
                                List.of())),
                catches(
                        rule,
                        "changes that take nothing back",
                        story -> resent(story, once, twice, winners, List.of())),
                catches(
                        rule,
                        "a DELETE that miscounts",
                        story -> resent(story, null, twice, winners, List.of())
                                .add(new Event.KeyedDelete(
                                        story.call(null),
                                        "t",
                                        winners.getFirst().feeder(),
                                        0,
                                        false))),
                catches(rule, "an erased row", story -> {
                    int meter = sent.getFirst().meter();
                    long rows = 2
                            * sent.stream().filter(row -> row.meter() == meter).count();
                    resent(story, null, twice, winners, List.of())
                            .add(new Event.KeyedErase(story.call(null), "t", meter, rows));
                    return resent(story, null, twice, winners, List.of());
                }),
                allows("changes without erased rows", story -> changesAcrossErase(story, winners, 0)),
                catches(rule, "changes that pass over an ERASE", story -> changesAcrossErase(story, winners, 1)),
                catches(rule, "an old cut", story -> resent(story, null, once, winners, List.of())));
    }

    private static Story changesAcrossErase(Story story, List<ObservedRead> winners, int erasesAfterSince) {
        List<ObservedRead> sent = ObservedRead.ofBatch(0);
        long[] cut = {sent.size(), sent.size()};
        int meter = sent.getFirst().meter();
        long rows = 2 * sent.stream().filter(row -> row.meter() == meter).count();
        resent(story, null, cut, winners, List.of()).add(new Event.KeyedErase(story.call(null), "t", meter, rows));
        return resent(story, cut, cut, List.of(), List.of(), erasesAfterSince);
    }

    /** One batch is written to two partitions, and then read. */
    private static Story resent(
            Story story, long[] since, long[] cut, List<ObservedRead> come, List<ObservedRead> gone) {
        return resent(story, since, cut, come, gone, 0);
    }

    private static Story resent(
            Story story,
            long[] since,
            long[] cut,
            List<ObservedRead> come,
            List<ObservedRead> gone,
            int erasesAfterSince) {
        List<List<Long>> lines = new ArrayList<>();
        come.forEach(row -> lines.add(List.of((long) row.meter(), (long) row.slot(), (long) row.wh(), 1L)));
        gone.forEach(row -> lines.add(List.of((long) row.meter(), (long) row.slot(), (long) row.wh(), -1L)));
        for (int partition = 0; partition < 2; partition++) {
            story.add(new Event.KeyedWrite(
                    story.call(null), "t", 0, partition, ObservedRead.ofBatch(0).size()));
        }
        return story.add(new Event.KeyedRead(
                story.call(null),
                "t",
                Event.KeyedRead.Form.TABLE,
                0,
                since,
                null,
                cut,
                0,
                0,
                0,
                erasesAfterSince,
                false,
                lines.size(),
                ObservedRead.hashOf(lines)));
    }

    @TestFactory
    Stream<DynamicTest> holders() {
        Failure fenced = error(409, Call.FENCED, "not_written");
        return Stream.of(
                allows("a fenced row that stays out", story -> rows(send(status(story, false, true), fenced), 2L)),
                catches("HoldersApart", "a shared generation", story -> open(open(story))),
                catches("HoldersApart", "another's batch called written", story -> rows(status(story, true, true), 2L)),
                catches("HoldersApart", "an acknowledgment without a row", story -> rows(send(story, null), 2L)),
                catches("HoldersApart", "a row twice", story -> rows(send(story, null), 1L, 1L)),
                catches("HoldersApart", "a fenced row that is there", story -> rows(status(story, false, true), 1L)),
                catches("HoldersApart", "two verdicts", story -> status(status(story, false, true), true, true)),
                catches(
                        "HoldersApart",
                        "a fenced row that is taken after a restore",
                        story -> send(status(story, false, true).listed(A).restore(), null)),
                allows(
                        "the same from a holder that names no incarnation",
                        story -> send(status(story, false, false).listed(A).restore(), null)));
    }

    private static Story write(Story story, AckLevel level) {
        return story.add(new Event.GaugeWrite(story.call(null), "gauges", WIDE, level));
    }

    private static Story read(Story story, Failure failure, boolean acrossRestore, String... values) {
        List<GaugeRead.Found> rows = Stream.of(values)
                .map(value -> new GaugeRead.Found(WIDE, List.of(value)))
                .toList();
        return story.add(
                new GaugeRead(story.call(failure), "gauges", GaugeRead.Path.LOOKUP, WIDE, acrossRestore, rows));
    }

    private static Story open(Story story) {
        return story.add(new Event.Opened(story.call(null), "p", 1));
    }

    private static Story send(Story story, Failure failure) {
        return story.add(new Event.HeldWrite(story.call(failure), "p", 1));
    }

    private static Story status(Story story, boolean written, boolean namesIncarnation) {
        return story.add(new Event.HeldStatus(story.call(null), "p", 1, written, namesIncarnation));
    }

    private static Story rows(Story story, Long... numbers) {
        return story.add(new Event.HeldRead(story.call(null), "p", List.of(numbers)));
    }
}
