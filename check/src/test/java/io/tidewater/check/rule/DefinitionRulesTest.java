package io.tidewater.check.rule;

import static io.tidewater.check.rule.Stories.A;
import static io.tidewater.check.rule.Stories.REFUSED;
import static io.tidewater.check.rule.Stories.UNKNOWN;
import static io.tidewater.check.rule.Stories.allows;
import static io.tidewater.check.rule.Stories.catches;
import static io.tidewater.check.rule.Story.error;

import io.tidewater.check.history.Call;
import io.tidewater.check.history.Call.Failure;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.Event.Definition.Verb;
import io.tidewater.check.history.Event.KeyUse.Action;
import io.tidewater.check.history.Event.Naming.Change;
import io.tidewater.check.history.Span;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** The rules for tables, names, keys and retention as they change. */
class DefinitionRulesTest {
    @TestFactory
    Stream<DynamicTest> retention() {
        Span older = Span.of(6, 4, 9);
        Span newer = Span.of(3, 7, 9);
        Failure expired = error(410, Call.CUT_EXPIRED, "not_written");
        Span holed = Span.of(5, 4, 9);
        return Stream.of(
                allows("rows that stay beyond their time", story -> story.readRecent(false, newer, older, older)),
                catches(
                        "RetentionExact",
                        "rows that go too soon",
                        story -> story.readRecent(false, older, newer, newer)),
                catches("RetentionExact", "a gap", story -> story.readRecent(false, newer, holed, holed)),
                catches(
                        "RetentionExact",
                        "a view with another floor",
                        story -> story.readRecent(false, newer, newer, older)),
                catches(
                        "RetentionExact",
                        "a replay with other rows",
                        story -> story.readRecent(true, newer, older, older)),
                allows("all rows since a cut", story -> story.readRecentSince(null, false, older, older)),
                catches(
                        "RetentionExact",
                        "since without its expired rows",
                        story -> story.readRecentSince(null, true, older, newer)),
                allows("since that has expired", story -> story.readRecentSince(expired, true, older, newer)),
                catches(
                        "ErrorsProper",
                        "since that expires too soon",
                        story -> story.readRecentSince(expired, false, older, newer)));
    }

    @TestFactory
    Stream<DynamicTest> definitions() {
        String column = Event.Definition.COLUMN_PREFIX + 1;
        return Stream.of(
                catches(
                        "DefinitionsKept",
                        "an added column that is not known",
                        story -> story.add(new Event.Definition(story.call(null), Verb.CREATE, column))
                                .add(new Event.Definition(
                                        story.call(error(400, "INVALID_SQL", "")), Verb.SELECT, column))),
                catches(
                        "DefinitionsKept",
                        "a table lost in a restore",
                        story -> story.define(Verb.CREATE, null)
                                .listed(A)
                                .restore()
                                .define(Verb.SELECT, error(404, Call.NOT_FOUND, ""))),
                catches(
                        "DefinitionsKept",
                        "a dropped table that is read",
                        story -> story.define(Verb.CREATE, null)
                                .define(Verb.DROP, null)
                                .define(Verb.SELECT, null)
                                .listed(A)));
    }

    @TestFactory
    Stream<DynamicTest> names() {
        String rule = "NamesFollowed";
        return Stream.of(
                allows(
                        "values that follow their column",
                        story -> reused(story).readFrom("b", "c0", 1L).readFrom("a", "c0")),
                allows(
                        "an uncertain write that lands late",
                        story -> reused(story).writeTo("b", "c1", 2, UNKNOWN).readFrom("a", "c0", 2L)),
                allows(
                        "a value that a restore takes",
                        story -> reused(story).restore().readFrom("b", "c0")),
                allows(
                        "a retry that is recognised",
                        story -> reused(story).add(new Event.Resend(story.call(null), 1, true, 7))),
                catches(
                        rule,
                        "a table that comes back empty",
                        story -> reused(story)
                                .name(Change.DROP, "b", null, null)
                                .name(Change.UNDROP, "b", null, null)
                                .readFrom("b", "c0")),
                catches(
                        rule,
                        "a read of the name's last table",
                        story -> reused(story).readFrom("a", "c0", 1L)),
                catches(
                        rule,
                        "a write that went elsewhere",
                        story -> reused(story).writeTo("a", "c0", 2, null).readFrom("a", "c0")),
                catches(
                        rule,
                        "a refused write that lands",
                        story -> reused(story).writeTo("a", "c0", 2, REFUSED).readFrom("a", "c0", 2L)),
                catches(
                        rule,
                        "a write to a dropped column",
                        story ->
                                reused(story).name(Change.DROP, "a", "c0", null).writeTo("a", "c0", 2, null)),
                catches(
                        rule,
                        "a column that is denied",
                        story -> reused(story).writeTo("a", "c0", 2, error(400, "INVALID_ROW", "not_written"))),
                catches(
                        rule,
                        "a retry that is written again",
                        story -> reused(story).add(new Event.Resend(story.call(null), 1, false, 8))),
                catches(
                        "ErrorsProper",
                        "a retry that is taken for other rows",
                        story -> reused(story)
                                .add(new Event.Resend(
                                        story.call(error(409, "SEQUENCE_REUSED", "not_written")), 1, false, 0))));
    }

    @TestFactory
    Stream<DynamicTest> keys() {
        Failure unknownKey = error(401, Call.UNAUTHENTICATED, "");
        return Stream.of(
                allows(
                        "either answer after a revocation that failed",
                        story -> story.key(Action.CREATE, null)
                                .key(Action.REVOKE, UNKNOWN)
                                .key(Action.READ, null)
                                .key(Action.READ, unknownKey)),
                catches(
                        "KeysKept",
                        "a revoked key that works",
                        story -> story.key(Action.CREATE, null)
                                .key(Action.REVOKE, null)
                                .key(Action.READ, null)),
                catches(
                        "KeysKept",
                        "a valid key that is refused",
                        story -> story.key(Action.CREATE, null).key(Action.READ, unknownKey)),
                catches(
                        "KeysKept",
                        "a read without the right",
                        story -> story.key(Action.CREATE, null).key(Action.TRESPASS, null)),
                catches("OneCluster", "a second cluster that serves", story -> story.add(new Event.Usurped("n1"))));
    }

    @TestFactory
    Stream<DynamicTest> backfills() {
        String rule = "BackfillsKept";
        return Stream.of(
                allows(
                        "a row that goes by the retention before",
                        story -> story.retain(30)
                                .writeAged(1, 60)
                                .retain(90)
                                .readAged(1L)
                                .readAged()),
                allows(
                        "a row that goes by a later retention",
                        story -> story.retain(90).writeAged(1, 60).retain(30).readAged()),
                catches(
                        rule,
                        "a backfill under an old floor",
                        story -> story.retain(30).retain(90).writeAged(1, 60).readAged()),
                catches(
                        rule,
                        "a row that comes back",
                        story -> story.retain(30)
                                .writeAged(1, 60)
                                .readAged()
                                .retain(90)
                                .readAged(1L)),
                catches(
                        rule,
                        "a row twice",
                        story -> story.retain(30).writeAged(1, 1).readAged(1L, 1L)));
    }

    /** Table b has the value 1, which was written under the name that a new table now has. */
    private static Story reused(Story story) {
        return story.name(Change.CREATE, "a", null, null)
                .writeTo("a", "c0", 1, null)
                .name(Change.RENAME, "a", null, "b")
                .name(Change.CREATE, "a", null, null);
    }
}
