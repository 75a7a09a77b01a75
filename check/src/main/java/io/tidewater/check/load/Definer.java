package io.tidewater.check.load;

import io.tidewater.check.client.Sql;
import io.tidewater.check.history.Event.Definition;
import io.tidewater.check.history.Event.Definition.Verb;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;

/**
 * Creates and drops small tables beside the main one, adds, widens, renames and drops columns of the main one, and
 * looks for each on every node. No name is used twice.
 */
final class Definer {
    private static final int LIVE_TABLES = 4;
    private static final int LIVE_COLUMNS = 2;
    private static final int TABLES_PER_COLUMN = 4;
    /** Columns change only in the first third of each, since every change ends the table's mirrors. */
    private static final long CYCLE_MICROS = 45_000_000;

    private static final String ALTER = "ALTER TABLE " + CheckSchema.TABLE;

    private final CheckSession session;
    private final SplittableRandom random;
    /** Those that may exist. */
    private final Deque<String> columns = new ArrayDeque<>();

    private int created;

    Definer(CheckSession session, SplittableRandom random) {
        this.session = session;
        this.random = random;
    }

    void step() {
        int number = created++;
        change(Verb.CREATE, "side_" + number, "CREATE TABLE %s (x BIGINT) WITH (partitions = 1)");
        if (number >= LIVE_TABLES) {
            change(Verb.DROP, "side_" + (number - LIVE_TABLES), "DROP TABLE %s PURGE");
        }
        lookFor("side_" + Math.max(0, number - random.nextInt(2 * LIVE_TABLES)));
        if (number % TABLES_PER_COLUMN == 0 && session.history.nowMicros() % CYCLE_MICROS < CYCLE_MICROS / 3) {
            changeColumns(Definition.COLUMN_PREFIX + number);
        }
    }

    private void changeColumns(String column) {
        columns.add(column);
        if (change(Verb.CREATE, column, ALTER + " ADD COLUMN %s INTEGER").call().succeeded()) {
            if (random.nextBoolean()) {
                change(Verb.ALTER, column, ALTER + " ALTER COLUMN %s TYPE BIGINT");
            } else {
                rename(column, column + "_renamed");
            }
        }
        while (columns.size() > LIVE_COLUMNS) {
            Definition drop = change(Verb.DROP, columns.getFirst(), ALTER + " DROP COLUMN %s");
            if (!drop.call().succeeded() && !drop.foundNothing()) {
                return;
            }
            columns.removeFirst();
        }
    }

    /** It drops one name and creates another. */
    private void rename(String column, String newName) {
        columns.add(newName);
        Definition renamed = change(Verb.DROP, column, ALTER + " RENAME COLUMN %s TO " + newName);
        if (renamed.call().succeeded()) {
            session.history.record(new Definition(renamed.call(), Verb.CREATE, newName));
            lookFor(newName);
        }
    }

    private Definition change(Verb verb, String name, String template) {
        Definition change = send(verb, name, template.formatted(name));
        if (change.call().succeeded()) {
            lookFor(name);
        }
        return change;
    }

    private void lookFor(String name) {
        send(
                Verb.SELECT,
                name,
                name.startsWith(Definition.COLUMN_PREFIX)
                        ? "SELECT count(%s) FROM %s WHERE batch = -1".formatted(name, CheckSchema.TABLE)
                        : "SELECT count(*) FROM " + name);
    }

    private Definition send(Verb verb, String name, String sql) {
        return session.history.record(
                session.history.era(),
                () -> new Definition(
                        session.http
                                .ask(session.anyNode(random), Sql.Question.of(sql))
                                .call(),
                        verb,
                        name));
    }
}
