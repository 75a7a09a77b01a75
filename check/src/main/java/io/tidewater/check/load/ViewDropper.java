package io.tidewater.check.load;

import io.tidewater.check.client.Sql.Question;
import io.tidewater.check.history.Event.Definition;
import io.tidewater.check.history.Event.Definition.Verb;
import io.tidewater.check.testbed.Pause;
import java.util.SplittableRandom;

/** Creates a view and drops it, and reads it on every node after each. No name is used twice. */
final class ViewDropper {
    private static final long LIFE_MILLIS = 4_000;

    private final CheckSession session;
    private final SplittableRandom random;
    private int created;

    ViewDropper(CheckSession session, SplittableRandom random) {
        this.session = session;
        this.random = random;
    }

    void step() {
        String view = "passing_" + created++;
        define(Verb.CREATE, view, "CREATE MATERIALIZED VIEW %s AS SELECT n, count(*) AS copies FROM recent GROUP BY 1");
        do {
            Pause.millis(random.nextLong(LIFE_MILLIS));
        } while (!define(Verb.DROP, view, "DROP MATERIALIZED VIEW IF EXISTS %s"));
    }

    private boolean define(Verb verb, String view, String template) {
        Definition definition =
                session.define(random, template.formatted(view), call -> new Definition(call, verb, view));
        Question read = Question.of("SELECT copies FROM " + view + " WHERE n = 0");
        CheckSession.together(
                session.nodes.size(),
                index -> session.history.recordInAnyEra(() -> new Definition(
                        session.http.ask(session.nodes.get(index), read).call(), Verb.SELECT, view)));
        return definition.call().succeeded();
    }
}
