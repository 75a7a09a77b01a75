package io.tidewater.sql.statement;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.objects.StoreAddress;
import io.tidewater.spi.table.Stemming;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One statement. {@code start} is the index in its text at which its SELECT or VALUES begins. */
public sealed interface ParsedCommand {
    record Select(int start) implements ParsedCommand {}

    record Explain(boolean analyze, int start) implements ParsedCommand {}

    /** A statement that changes the rows of one table. */
    sealed interface Editing extends ParsedCommand {
        String ONLY_THESE =
                "Only a statement that adds, changes or deletes a table's rows takes a producer and a sequence, and only from feature level 7 on";

        String table();
    }

    /** Asks which table a statement would change now. One that it would create has the ID 0. */
    record ShowTarget(String table, boolean isNew) implements ParsedCommand {}

    /** No columns means all of the table's, in order. */
    record Insert(String table, List<String> columns, int start) implements Editing {}

    /**
     * @param columns if there are any, the files' others are left out
     * @param isIncremental whether it is many edits, which leave out the files that the table has
     * @param isPartial whether it ends after some of those
     */
    record CopyFrom(
            String table,
            List<String> columns,
            StoreAddress address,
            List<String> skipped,
            boolean isIncremental,
            boolean isPartial,
            boolean cutsNanoseconds)
            implements Editing {}

    /** Its query is the text of {@code select} from {@code start} on. */
    record CopyTo(String select, int start, StoreAddress address) implements ParsedCommand {}

    /** An edit that adds rows in place of others. */
    sealed interface Rewrite extends Editing {
        /** What it is called in messages. */
        String words();
    }

    /** @param select its values, FROM and WHERE as a SELECT that lacks the table, each at its place in the statement */
    record Update(String table, String alias, List<String> columns, String select) implements Rewrite {
        @Override
        public String words() {
            return "UPDATE";
        }
    }

    /** @param oldRows FROM with the table and WHERE with the condition, each at its place in the statement */
    record Replace(Insert insert, String oldRows) implements Rewrite {
        @Override
        public String table() {
            return insert.table();
        }

        @Override
        public String words() {
            return "REPLACE WHERE";
        }
    }

    record ShowTables() implements ParsedCommand {}

    record ShowCreate(ObjectKind kind, String name) implements ParsedCommand {}

    record ShowCreateAll() implements ParsedCommand {}

    record DescribeTable(List<String> path) implements ParsedCommand {}

    record DescribeSelect(int start) implements ParsedCommand {}

    record CancelQuery(String queryId) implements ParsedCommand {}

    /** A statement that changes the catalog. */
    sealed interface Definition extends ParsedCommand {
        /** As PostgreSQL would tag it. */
        String tag();
    }

    /** The columns' field IDs are already given. {@code primaryKey} is empty if there is none. */
    record CreateTable(
            String name,
            boolean ifNotExists,
            List<Column> columns,
            List<String> primaryKey,
            @Nullable String version,
            int partitions,
            @Nullable String time,
            @Nullable String key,
            long retentionMillis,
            List<String> clusterBy)
            implements Definition {
        @Override
        public String tag() {
            return "CREATE TABLE";
        }

        CreateTable withColumns(List<Column> others) {
            return new CreateTable(
                    name, ifNotExists, others, primaryKey, version, partitions, time, key, retentionMillis, clusterBy);
        }
    }

    /** The table has no columns yet. */
    record CreateTableAs(CreateTable table, int start) implements ParsedCommand {}

    record CreateView(ObjectKind kind, String name, boolean ifNotExists, boolean orReplace, int start)
            implements Definition {
        @Override
        public String tag() {
            return "CREATE " + kind.words();
        }
    }

    record CreateIndex(String name, boolean ifNotExists, String table, String column, Stemming stemming)
            implements Definition {
        @Override
        public String tag() {
            return "CREATE INDEX";
        }
    }

    record AlterTable(String name, boolean ifExists, Change change) implements Definition {
        @Override
        public String tag() {
            return "ALTER TABLE";
        }
    }

    /** With {@code restrict}, a table that has views or indexes stays. With {@code purge}, it cannot be brought back. */
    record Drop(ObjectKind kind, String name, boolean ifExists, boolean cascade, boolean restrict, boolean purge)
            implements Definition {
        @Override
        public String tag() {
            return kind == ObjectKind.INDEX ? "DROP INDEX" : "DROP " + kind.words();
        }
    }

    /** A DELETE or an ERASE. From {@code start}, its text is a query of its rows: FROM, and perhaps WHERE. */
    record Delete(String table, int start, boolean erases) implements Editing {
        public String tag() {
            return erases ? "ERASE" : "DELETE";
        }
    }

    /** Brings back the table that was last dropped under this name. */
    record Undrop(String name) implements Definition {
        @Override
        public String tag() {
            return "UNDROP TABLE";
        }
    }

    /** Erases all dropped tables of this name, and never a live one. */
    record Purge(String name) implements Definition {
        @Override
        public String tag() {
            return "PURGE TABLE";
        }
    }

    /** What a name in the catalog can be. */
    enum ObjectKind {
        TABLE("TABLE"),
        VIEW("MATERIALIZED VIEW"),
        PLAIN_VIEW("VIEW"),
        INDEX("SEARCH INDEX");

        private final String words;

        ObjectKind(String words) {
            this.words = words;
        }

        public String words() {
            return words;
        }
    }

    /** What ALTER TABLE does. */
    sealed interface Change {}

    record AddColumn(
            String name,
            ColumnType type,
            @Nullable Integer maxLength,
            Column.@Nullable Syntax syntax,
            boolean ifNotExists)
            implements Change {}

    record DropColumn(String name, boolean ifExists) implements Change {}

    record RenameColumn(String name, String newName) implements Change {}

    record WidenColumn(
            String name,
            ColumnType type,
            @Nullable Integer maxLength,
            Column.@Nullable Syntax syntax,
            boolean keepsLengths)
            implements Change {}

    record RenameTable(String newName) implements Change {}

    record SetRetention(long millis) implements Change {}
}
