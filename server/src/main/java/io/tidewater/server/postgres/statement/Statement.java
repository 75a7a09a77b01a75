package io.tidewater.server.postgres.statement;

import java.util.List;
import java.util.Map;
import java.util.Set;

/** One statement of a client's text. */
public sealed interface Statement {
    /** Stands for every setting, cursor or prepared statement, none of which a statement can name this way. */
    String ALL = "";

    /** A part of the client's text that the SQL service runs. */
    record Sql(String source, int start, int end) {
        public String text() {
            return source.substring(start, end);
        }
    }

    /** No statement at all. */
    record Empty() implements Statement {}

    /** SQL that returns rows and changes nothing. */
    record Read(Sql sql) implements Statement {}

    /**
     * A write, DDL or CANCEL QUERY.
     *
     * @param keyword its first word, or "replace" for an INSERT with REPLACE WHERE
     */
    record Change(Sql sql, String keyword) implements Statement {
        /** Whether it takes away or replaces rows that it finds. */
        public boolean deletes() {
            return Set.of("delete", "erase", "update", "replace").contains(keyword);
        }
    }

    /** SET, or RESET if there are no values. */
    record Assign(String name, List<Lexeme> values, boolean local, String tag) implements Statement {}

    /** {@code SELECT set_config(...)}, by which drivers set a value that is a parameter. */
    record SetConfig(Lexeme name, Lexeme value, boolean local) implements Statement {}

    /** {@code SELECT tidewater.wait(tokens, stage)}, which returns once the stage has passed the tokens. */
    record Wait(Lexeme tokens, Lexeme stage) implements Statement {}

    record Show(String name) implements Statement {}

    /** The modes are values for the settings {@code transaction_isolation} and {@code transaction_read_only}. */
    record Begin(String tag, Map<String, String> modes) implements Statement {}

    /** Modes for the open block, or else for those that the session will begin. */
    record SetModes(Map<String, String> modes, boolean forSession) implements Statement {}

    /** COMMIT or ROLLBACK. */
    record End(boolean commit) implements Statement {}

    record Savepoint(String name) implements Statement {}

    record Release(String name) implements Statement {}

    record RollbackTo(String name) implements Statement {}

    /** A statement with nothing to do here. */
    record Accepted(String tag) implements Statement {}

    record Declare(String name, boolean binary, boolean hold, Sql query) implements Statement {}

    /** FETCH, or MOVE if the rows are only skipped. */
    record Fetch(String name, long count, boolean skip) implements Statement {}

    record Close(String name) implements Statement {}

    record Deallocate(String name) implements Statement {}

    record DiscardAll() implements Statement {}

    /** No columns means all. Options have their names in lower case. */
    record CopyIn(String table, List<String> columns, Map<String, String> options) implements Statement {}

    record CopyOut(Sql query, Map<String, String> options) implements Statement {}
}
