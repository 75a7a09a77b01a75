package io.tidewater.check.rule;

import static io.tidewater.check.rule.Stories.LOST;
import static io.tidewater.check.rule.Stories.allows;
import static io.tidewater.check.rule.Stories.catches;

import io.tidewater.check.history.Call.Failure;
import io.tidewater.check.history.Event;
import java.util.List;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

class TrialRulesTest {
    private static final Failure BAD_SQL = Story.error(400, "INVALID_SQL", "");
    private static final Failure BAD_ROW = Story.error(400, "INVALID_ROW", "not_written");

    @TestFactory
    List<DynamicTest> aRemovalTakesWhatASelectGives() {
        return List.of(
                allows("just the other row", story -> read(removeOne(story, false, 1), false, "2")),
                allows("an ERASE that counts dead rows", story -> removeOne(story, true, 2)),
                allows("a stale read that lacks a row", story -> read(removeOne(story, false, 1), true)),
                catches("RowsAccounted", "too high a count", story -> removeOne(story, false, 2)),
                catches("RowsAccounted", "too low a count", story -> removeOne(story, true, 0)),
                catches("RowsAccounted", "another row is gone", story -> read(removeOne(story, false, 1), false)),
                catches("RowsAccounted", "a row twice", story -> read(removeOne(story, false, 1), false, "2", "2")),
                catches(
                        "RowsAccounted",
                        "a deleted row in a stale read",
                        story -> read(removeOne(story, false, 1), true, "1")),
                catches(
                        "ErrorsProper",
                        "a read that fails on the condition",
                        story -> removeOne(story, false, 1)
                                .add(new Event.TrialRead(story.call(BAD_SQL), "t", false, List.of()))));
    }

    @TestFactory
    List<DynamicTest> aValueLandsWhereItsWriterSaid() {
        return List.of(
                allows("it does", story -> read(write(story, null, true), false, "10,20")),
                allows("it is refused", story -> read(write(story, BAD_ROW, true), false)),
                catches("RowsAccounted", "swapped values", story -> read(write(story, null, true), false, "20,10")),
                catches("RowsAccounted", "a refused row", story -> read(write(story, BAD_ROW, true), false, "10,20")),
                catches("ErrorsProper", "a refusal with no ALTER", story -> write(story, BAD_ROW, false)));
    }

    @TestFactory
    List<DynamicTest> retentionRevivesNothing() {
        return List.of(
                allows("a key that goes", story -> fade(fade(story, "1,2"))),
                catches("NothingRevived", "an earlier version", story -> fade(fade(story, "1,2"), "1,1")));
    }

    @TestFactory
    List<DynamicTest> changesLeadFromCutToCut() {
        return List.of(
                allows("the group as it was and is", story -> change(story, List.of("600"), List.of("500"))),
                catches("ChangesAddUp", "no change", story -> change(story, List.of(), List.of())),
                catches(
                        "ChangesAddUp",
                        "a row that came and went",
                        story -> change(story, List.of("600", "7"), List.of("500", "7"))));
    }

    @TestFactory
    List<DynamicTest> aRestoreLosesTheTokensOfWhatItUndid() {
        return List.of(
                allows("it does", story -> use(use(story, LOST, true), null, false)),
                catches("UndoneTokensLost", "an undone token that holds", story -> use(story, null, true)),
                catches("ErrorsProper", "a sound token that is lost", story -> use(story, LOST, false)));
    }

    private static Story removeOne(Story story, boolean erases, long count) {
        return story.add(new Event.TrialWrite(story.call(null), "t", List.of("1", "2"), false))
                .add(new Event.Removal(story.call(null), "t", erases, "id = 1", List.of("1"), count));
    }

    private static Story write(Story story, Failure failure, boolean outdated) {
        return story.add(new Event.TrialWrite(story.call(failure), "t", List.of("10,20"), outdated));
    }

    private static Story read(Story story, boolean behind, String... rows) {
        return story.add(new Event.TrialRead(story.call(null), "t", behind, List.of(rows)));
    }

    private static Story fade(Story story, String... rows) {
        return story.add(new Event.FadingRead(story.call(null), "t", List.of(rows)));
    }

    private static Story change(Story story, List<String> taken, List<String> added) {
        return story.add(new Event.ViewChanges(story.call(null), "v", List.of("600"), List.of("500"), taken, added));
    }

    private static Story use(Story story, Failure failure, boolean undone) {
        return story.add(new Event.RestoredUse(story.call(failure), "DELETE", "after", undone));
    }
}
