package io.tidewater.sql.statement;

import io.tidewater.core.Build;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.StoredTypes;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.Stemming;
import io.tidewater.sql.statement.ParsedCommand.ObjectKind;
import io.tidewater.sql.statement.SqlTokenizer.Token;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads every statement up to where a SELECT begins, which is left to DuckDB's parser. */
public final class CommandParser {
    private static final Set<String> QUERY_WORDS =
            Set.of("SELECT", "WITH", "FROM", "VALUES", "TABLE", "PIVOT", "UNPIVOT");
    static final Set<String> CONSTRAINT_WORDS =
            Set.of("PRIMARY", "UNIQUE", "FOREIGN", "CHECK", "CONSTRAINT", "DEFAULT", "REFERENCES");

    private static final int REAL_PRECISION = 24;
    private static final Set<String> SMALL_INTEGERS = Set.of("smallint", "int2", "tinyint");

    /** @param maxLength as in a {@link Column} */
    private record Declared(ColumnType type, @Nullable Integer maxLength, Column.@Nullable Syntax syntax) {}

    private final String sql;
    private final SqlTokenizer tokens;
    private final boolean keepsLengths;
    private final boolean hasJson;

    private final int featureLevel;

    private CommandParser(String sql, int featureLevel) {
        this.sql = sql;
        tokens = new SqlTokenizer(sql);
        this.featureLevel = featureLevel;
        hasJson = featureLevel >= 7;
        keepsLengths = featureLevel >= 6 && SqlDialect.of(SqlDialect.trimmed(sql)) == SqlDialect.POSTGRES;
    }

    public static ParsedCommand parse(String sql) {
        return parse(sql, Build.FIRST_LEVEL);
    }

    /** The cluster's level decides what a definition may store. */
    public static ParsedCommand parse(String sql, int featureLevel) {
        if (sql.indexOf('\0') >= 0) {
            throw SqlErrors.at(sql.replace('\0', '?'), sql.indexOf('\0'), "SQL text cannot hold a NUL character");
        }
        NestingLimit.check(sql);
        return new CommandParser(sql, featureLevel).command();
    }

    /** The table's own name, in a path that may start with a schema. */
    public static String tableName(List<String> path) {
        if (path.size() > 2 || (path.size() == 2 && !Relation.Table.isSchema(path.getFirst()))) {
            throw SqlErrors.invalid(
                    "%s is not a table: there are only your own, and the read-only ones of the schema system",
                    String.join(".", path));
        }
        return path.getLast();
    }

    private ParsedCommand command() {
        if (isAtQuery()) {
            return new ParsedCommand.Select(0);
        }
        String keyword = tokens.keyword();
        Token first = tokens.take();
        return switch (keyword) {
            case "EXPLAIN" -> {
                boolean analyze = tokens.accept("ANALYZE") || tokens.accept("ANALYSE") || tokens.accept("( ANALYZE )");
                yield new ParsedCommand.Explain(analyze, queryStart());
            }
            case "INSERT" -> insert();
            case "DELETE", "ERASE" -> {
                int start = tokens.peek().start();
                tokens.expect("FROM");
                yield new ParsedCommand.Delete(tableName(path()), start, keyword.equals("ERASE"));
            }
            case "COPY" ->
                new CopyParser(sql, tokens)
                        .parse(() -> tableName(path()), () -> list(() -> tokens.name("a column's name")));
            case "CREATE" -> create();
            case "ALTER" -> ended(alter());
            case "DROP" -> ended(drop());
            case "UNDROP", "PURGE" -> {
                tokens.expect("TABLE");
                String name = tableName(path());
                yield ended(keyword.equals("UNDROP") ? new ParsedCommand.Undrop(name) : new ParsedCommand.Purge(name));
            }
            case "SHOW" -> {
                if (tokens.accept("TARGET OF")) {
                    yield showTarget();
                }
                if (tokens.accept("CREATE ALL")) {
                    yield ended(new ParsedCommand.ShowCreateAll());
                }
                if (tokens.accept("CREATE")) {
                    yield ended(new ParsedCommand.ShowCreate(objectKind(), tableName(path())));
                }
                if (!tokens.accept("TABLES")) {
                    throw tokens.expected("TABLES or CREATE");
                }
                yield ended(new ParsedCommand.ShowTables());
            }
            case "DESCRIBE", "DESC" -> {
                tokens.accept("TABLE");
                yield isAtQuery()
                        ? new ParsedCommand.DescribeSelect(queryStart())
                        : ended(new ParsedCommand.DescribeTable(path()));
            }
            case "CANCEL" -> {
                tokens.expect("QUERY");
                if (tokens.peek().kind() != SqlTokenizer.Kind.STRING) {
                    throw tokens.expected("a query_id from system.queries, in single quotes");
                }
                yield ended(new ParsedCommand.CancelQuery(tokens.take().text()));
            }
            case "UPDATE" -> new RewriteSyntax(sql, tokens).update(first, tableName(path()));
            case "MERGE", "TRUNCATE" ->
                throw tokens.errorAt(
                        first,
                        keyword
                                + " is not supported; use UPDATE, DELETE or REPLACE WHERE. In a table with a primary key, an INSERT replaces rows too");
            default ->
                throw tokens.errorAt(
                        first,
                        "A statement starts with SELECT, INSERT, UPDATE, DELETE, ERASE, COPY, CREATE, ALTER, DROP, UNDROP, PURGE, EXPLAIN, SHOW, DESCRIBE or CANCEL");
        };
    }

    private ParsedCommand showTarget() {
        return switch (featureLevel < Edit.LEVEL || tokens.isAt("SHOW") ? null : command()) {
            case ParsedCommand.Editing edit -> new ParsedCommand.ShowTarget(edit.table(), false);
            case ParsedCommand.CreateTableAs create ->
                new ParsedCommand.ShowTarget(create.table().name(), true);
            case null, default ->
                throw new TidewaterException(ErrorCode.INVALID_REQUEST, ParsedCommand.Editing.ONLY_THESE);
        };
    }

    private ParsedCommand insert() {
        Token into = tokens.peek();
        tokens.expect("INTO");
        String table = tableName(path());
        int afterTable = tokens.peek().start();
        boolean listsColumns = tokens.isAt("(")
                && !tokens.isAt("( (")
                && QUERY_WORDS.stream().noneMatch(word -> tokens.isAt("( " + word));
        List<String> columns = listsColumns ? list(() -> tokens.name("a column's name")) : List.of();
        String oldRows = tokens.isAt("REPLACE") ? new RewriteSyntax(sql, tokens).replacedRows(into, afterTable) : null;
        ParsedCommand.Insert insert = new ParsedCommand.Insert(table, columns, queryStart());
        return oldRows == null ? insert : new ParsedCommand.Replace(insert, oldRows);
    }

    private ParsedCommand create() {
        boolean orReplace = tokens.accept("OR REPLACE");
        if (orReplace && !tokens.isAt("VIEW")) {
            throw tokens.errorAt(
                    tokens.peek(), "OR REPLACE is only for a plain VIEW. Drop anything else, and create it again");
        }
        if (orReplace && tokens.isAt("VIEW IF NOT EXISTS")) {
            throw tokens.errorAt(tokens.peek(), "Write OR REPLACE or IF NOT EXISTS, but not both");
        }
        if (tokens.accept("TABLE")) {
            return createTable();
        }
        boolean materialized = tokens.accept("MATERIALIZED VIEW");
        if (materialized || tokens.accept("VIEW")) {
            boolean ifNotExists = tokens.accept("IF NOT EXISTS");
            String name = tableName(path());
            tokens.expect("AS");
            return new ParsedCommand.CreateView(
                    materialized ? ObjectKind.VIEW : ObjectKind.PLAIN_VIEW, name, ifNotExists, orReplace, queryStart());
        }
        if (!tokens.accept("SEARCH INDEX")) {
            throw tokens.expected("TABLE, VIEW, MATERIALIZED VIEW or SEARCH INDEX");
        }
        boolean ifNotExists = tokens.accept("IF NOT EXISTS");
        String name = tableName(path());
        tokens.expect("ON");
        String table = tableName(path());
        tokens.expect("(");
        String column = tokens.name("a column's name");
        tokens.expect(")");
        Stemming stemming = Stemming.NONE;
        if (tokens.accept("WITH")) {
            if (!tokens.accept("( stemming =")) {
                throw tokens.expected("(stemming = '...'), an index's only option");
            }
            stemming = Stemming.named(tokens.take().text());
            tokens.expect(")");
        }
        return ended(new ParsedCommand.CreateIndex(name, ifNotExists, table, column, stemming));
    }

    private ParsedCommand createTable() {
        boolean ifNotExists = tokens.accept("IF NOT EXISTS");
        String name = tableName(path());
        if (tokens.hasAhead("AS")) {
            if (tokens.isAt("(")) {
                throw tokens.errorAt(
                        tokens.peek(),
                        "A list of columns is not supported in CREATE TABLE AS; name and cast them in its SELECT");
            }
            ParsedCommand.CreateTable table = tableOptions().create(name, ifNotExists, List.of(), List.of());
            tokens.expect("AS");
            return new ParsedCommand.CreateTableAs(table, queryStart());
        }
        List<Column> columns = new ArrayList<>();
        List<List<String>> primaryKeys = list(() -> tableElement(columns)).stream()
                .filter(names -> !names.isEmpty())
                .toList();
        if (primaryKeys.size() > 1) {
            throw SqlErrors.invalid(
                    "A table has only one primary key. For one of several columns, write PRIMARY KEY (a, b)");
        }
        return ended(tableOptions()
                .create(
                        name,
                        ifNotExists,
                        List.copyOf(columns),
                        primaryKeys.isEmpty() ? List.of() : primaryKeys.getFirst()));
    }

    private TableOptions tableOptions() {
        TableOptions options = new TableOptions(tokens, featureLevel);
        if (tokens.accept("WITH")) {
            list(options::read);
        }
        return options;
    }

    /** Reads a column, which it adds, or a table's constraint. Returns the primary key that it declares, or no names. */
    private List<String> tableElement(List<Column> columns) {
        if (acceptPrimaryKey()) {
            return list(() -> tokens.name("a column's name"));
        }
        Column column = column(Column.FIRST_USER_FIELD_ID + columns.size());
        columns.add(column);
        boolean isKey = acceptPrimaryKey();
        if (isKey) {
            tokens.accept("NOT NULL");
        }
        refuseConstraint();
        return isKey ? List.of(column.name()) : List.of();
    }

    /** A constraint's name is not kept. */
    private boolean acceptPrimaryKey() {
        if (!tokens.accept("CONSTRAINT")) {
            return tokens.accept("PRIMARY KEY");
        }
        tokens.name("the constraint's name");
        if (!tokens.isAt("PRIMARY KEY")) {
            refuseConstraint();
        }
        tokens.expect("PRIMARY KEY");
        return true;
    }

    private Column column(int fieldId) {
        refuseConstraint();
        String name = tokens.name("a column's name");
        Declared declared = type();
        boolean nullable = !tokens.accept("NOT NULL");
        if (nullable) {
            tokens.accept("NULL");
        }
        return new Column(
                fieldId,
                name,
                declared.type(),
                nullable,
                keepsLengths ? declared.maxLength() : null,
                declared.syntax());
    }

    private void refuseConstraint() {
        if (CONSTRAINT_WORDS.contains(tokens.keyword())) {
            throw tokens.errorAt(
                    tokens.peek(),
                    "The only constraints are NOT NULL and, when a table is created, PRIMARY KEY. There are no defaults");
        }
    }

    private Declared type() {
        Token first = tokens.peek();
        String name = tokens.name("a type");
        if (name.matches("(?i)jsonb?")) {
            if (!hasJson) {
                throw tokens.errorAt(first, "A column of JSON needs feature level 7. Raise the level, or use TEXT");
            }
            return new Declared(ColumnType.TEXT, null, Column.Syntax.valueOf(name.toUpperCase(Locale.ROOT)));
        }
        if (!tokens.accept("PRECISION")) {
            name = tokens.accept("VARYING") ? "varchar" : name.equalsIgnoreCase("character") ? "char" : name;
        }
        List<String> sizes = tokens.isAt("(") ? list(() -> tokens.take().text()) : List.of();
        if (tokens.accept("WITH TIME ZONE")) {
            name += " with time zone";
        } else if (tokens.accept("WITHOUT TIME ZONE")) {
            name += " without time zone";
        }
        String length = sizes.isEmpty() && name.equalsIgnoreCase("char") ? "1" : String.join(",", sizes);
        return new Declared(
                storedType(first, name, sizes),
                name.matches("(?i)(var|bp)?char") && length.matches("0*[1-9]\\d{0,8}") ? Integer.valueOf(length) : null,
                null);
    }

    private ColumnType storedType(Token first, String written, List<String> sizes) {
        String name = written;
        if (name.equalsIgnoreCase("float")
                && sizes.size() == 1
                && sizes.getFirst().matches("[1-4]?\\d|5[0-3]")) {
            // The size is in bits of precision.
            return Integer.parseInt(sizes.getFirst()) <= REAL_PRECISION ? ColumnType.REAL : ColumnType.DOUBLE;
        }
        // Iceberg has no narrower integer.
        name = SMALL_INTEGERS.contains(name.toLowerCase(Locale.ROOT)) ? "integer" : name;
        // A text's length is no part of its type, and timestamps always have microseconds.
        boolean sized = !sizes.isEmpty()
                && StoredTypes.named(name)
                        .filter(type -> type.equals(ColumnType.TEXT)
                                || type.equals(ColumnType.TIMESTAMP)
                                || type.equals(ColumnType.TIMESTAMPTZ))
                        .isEmpty();
        return StoredTypes.named(sized ? name + "(" + String.join(",", sizes) + ")" : name)
                .orElseThrow(() -> tokens.errorAt(
                        first,
                        "A column's type must be BOOLEAN, INTEGER, BIGINT, REAL, DOUBLE, DECIMAL (up to 38 digits), DATE,"
                                + " TIMESTAMP, TIMESTAMPTZ, TEXT, JSON, BLOB or UUID"));
    }

    private ParsedCommand alter() {
        tokens.expect("TABLE");
        boolean ifExists = tokens.accept("IF EXISTS");
        return new ParsedCommand.AlterTable(tableName(path()), ifExists, change());
    }

    private ParsedCommand.Change change() {
        if (tokens.accept("RENAME TO")) {
            return new ParsedCommand.RenameTable(tableName(path()));
        }
        if (tokens.accept("RESET ( retention )")) {
            return new ParsedCommand.SetRetention(0);
        }
        if (tokens.accept("SET (")) {
            if (!tokens.accept("retention =")) {
                throw tokens.expected("retention = '...', the only option that can change");
            }
            long millis = TableOptions.retentionMillis(tokens);
            tokens.expect(")");
            return new ParsedCommand.SetRetention(millis);
        }
        String action = tokens.keyword();
        if (!Set.of("ADD", "DROP", "RENAME", "ALTER").contains(action)) {
            throw tokens.expected("ADD, DROP, RENAME, ALTER, SET or RESET");
        }
        tokens.take();
        tokens.accept("COLUMN");
        return columnChange(action);
    }

    private ParsedCommand.Change columnChange(String action) {
        if (action.equals("ADD")) {
            boolean ifNotExists = tokens.accept("IF NOT EXISTS");
            Column column = column(0);
            refuseConstraint();
            if (!column.nullable()) {
                throw SqlErrors.invalid("An added column cannot be NOT NULL, since earlier rows have no value for it");
            }
            return new ParsedCommand.AddColumn(
                    column.name(), column.type(), column.maxLength(), column.syntax(), ifNotExists);
        }
        if (tokens.isAt("PRIMARY KEY") || tokens.isAt("CONSTRAINT")) {
            throw tokens.errorAt(tokens.peek(), "A table's constraints cannot change");
        }
        boolean ifExists = action.equals("DROP") && tokens.accept("IF EXISTS");
        String name = tokens.name("a column's name");
        if (action.equals("DROP")) {
            return new ParsedCommand.DropColumn(name, ifExists);
        }
        if (action.equals("RENAME")) {
            tokens.expect("TO");
            return new ParsedCommand.RenameColumn(name, tokens.name("the new name"));
        }
        tokens.accept("SET DATA");
        tokens.expect("TYPE");
        Declared wider = type();
        return new ParsedCommand.WidenColumn(name, wider.type(), wider.maxLength(), wider.syntax(), keepsLengths);
    }

    private ObjectKind objectKind() {
        if (tokens.accept("TABLE")) {
            return ObjectKind.TABLE;
        } else if (tokens.accept("MATERIALIZED VIEW")) {
            return ObjectKind.VIEW;
        } else if (tokens.accept("VIEW")) {
            return ObjectKind.PLAIN_VIEW;
        } else if (tokens.accept("SEARCH INDEX") || tokens.accept("INDEX")) {
            return ObjectKind.INDEX;
        }
        throw tokens.expected("TABLE, VIEW, MATERIALIZED VIEW or SEARCH INDEX");
    }

    private ParsedCommand drop() {
        ObjectKind kind = objectKind();
        boolean ifExists = tokens.accept("IF EXISTS");
        String name = tableName(path());
        boolean cascade = tokens.accept("CASCADE");
        boolean restrict = !cascade && tokens.accept("RESTRICT");
        return new ParsedCommand.Drop(
                kind, name, ifExists, cascade, restrict, kind == ObjectKind.TABLE && tokens.accept("PURGE"));
    }

    private List<String> path() {
        List<String> path = new ArrayList<>();
        do {
            path.add(tokens.name("a name"));
        } while (tokens.accept("."));
        return path;
    }

    /** Items in parentheses, with commas between them and perhaps after the last. */
    private <T> List<T> list(Supplier<T> item) {
        tokens.expect("(");
        List<T> items = new ArrayList<>();
        do {
            items.add(item.get());
        } while (tokens.accept(",") && !tokens.isAt(")"));
        if (!tokens.accept(")")) {
            throw tokens.expected("a comma or a closing parenthesis");
        }
        return items;
    }

    private boolean isAtQuery() {
        return QUERY_WORDS.contains(tokens.keyword()) || tokens.isAt("(");
    }

    private int queryStart() {
        if (!isAtQuery()) {
            throw tokens.expected("SELECT or VALUES");
        }
        return tokens.peek().start();
    }

    private ParsedCommand ended(ParsedCommand command) {
        tokens.expectEnd();
        return command;
    }
}
