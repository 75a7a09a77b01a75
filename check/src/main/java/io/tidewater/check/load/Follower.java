package io.tidewater.check.load;

import io.tidewater.check.client.Sql;
import io.tidewater.check.client.Sql.Answer;
import io.tidewater.check.client.Sql.Question;
import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event.Cut;
import io.tidewater.check.history.Event.Increment;
import io.tidewater.check.history.Event.Source;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Follows the table at one level from its first row, on any node. It starts again only if its cut is lost. */
final class Follower {
    /** @param token of the answer's cut */
    record Asked(Increment event, String token) {}

    private final CheckSession session;
    private final AckLevel level;
    private final SplittableRandom random;
    private @Nullable Cut since;

    Follower(CheckSession session, AckLevel level, SplittableRandom random) {
        this.session = session;
        this.level = level;
        this.random = random;
    }

    void step() {
        Sql through = random.nextBoolean() ? session.http : session.nativeClient;
        session.history.recordInAnyEra(() -> {
            Asked asked = ask(through, session.anyNode(random), Source.TABLE, level, since, null);
            long[] cut = asked.event().cut();
            if (cut != null) {
                since = new Cut(session.history.era(), asked.token(), cut);
            } else if (asked.event().call().failedWith(Call.POSITION_LOST)) {
                since = null;
            }
            return asked.event();
        });
    }

    static Asked ask(
            Sql through, String node, Source source, @Nullable AckLevel follow, @Nullable Cut since, @Nullable Cut at) {
        Answer answer = through.ask(
                node,
                new Question(
                        CheckSchema.digests(source, 0),
                        List.of(),
                        null,
                        at == null ? null : at.token(),
                        false,
                        since == null ? null : since.token(),
                        follow));
        return new Asked(
                new Increment(
                        answer.call(), source, follow, since, at, answer.positions(), Reader.digestsOf(answer, source)),
                answer.cut());
    }
}
