package io.tidewater.server.postgres.statement;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.server.postgres.statement.Lexeme.Kind;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.spi.objects.StoreAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Splits a client's text at its semicolons, and reads the statements that the connection itself carries out. */
public final class StatementParser {
    /** The SQL service's own limit, which here also bounds the memory that splitting takes. */
    public static final int MAX_CHARS = 1 << 20;

    private static final Set<String> CHANGES =
            Set.of("insert", "update", "delete", "erase", "create", "alter", "drop", "undrop", "purge", "cancel");
    private static final Set<String> SCHEMAS = Set.of("public", "main", "default");
    private static final Map<String, String> SPELLED_OUT = Map.of(
            "time zone", "timezone",
            "transaction isolation level", "transaction_isolation",
            "session authorization", "session_authorization",
            "names", "client_encoding",
            "schema", "search_path");

    private final LexemeCursor words;

    private StatementParser(LexemeCursor words) {
        this.words = words;
    }

    /** Gives at least one statement. A mistake that it finds in any of them refuses all. */
    public static List<Statement> parse(String source) {
        if (source.length() > MAX_CHARS) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "SQL text can have at most %s characters; send many rows with COPY".formatted(MAX_CHARS));
        }
        List<Statement> statements = new ArrayList<>();
        List<Lexeme> current = new ArrayList<>();
        Lexer lexer = new Lexer(source);
        Lexeme lexeme;
        do {
            lexeme = lexer.next();
            if (lexeme.kind() != Kind.END && !lexeme.is(";")) {
                current.add(lexeme);
            } else if (!current.isEmpty()) {
                current.add(new Lexeme(Kind.END, "", lexeme.start(), lexeme.start()));
                statements.add(new StatementParser(new LexemeCursor(source, current)).whole());
                current = new ArrayList<>();
            }
        } while (lexeme.kind() != Kind.END);
        return statements.isEmpty() ? List.of(new Statement.Empty()) : statements;
    }

    private Statement whole() {
        Statement statement = statement();
        if (!words.atEnd()) {
            throw words.expected("the end of the statement");
        }
        return statement;
    }

    private Statement statement() {
        String keyword = words.peek().kind() == Kind.WORD ? words.peek().value() : "";
        if (keyword.equals("insert")) {
            Statement.Sql sql = words.rest();
            return new Statement.Change(sql, replaces(sql.text()) ? "replace" : keyword);
        }
        if (CHANGES.contains(keyword)) {
            return new Statement.Change(keyword.equals("create") ? words.restWithDialect() : words.rest(), keyword);
        }
        if (words.accept("select set_config (", "select pg_catalog . set_config (")) {
            return setConfig();
        }
        if (words.accept("select tidewater . wait (")) {
            Lexeme tokens = argument();
            words.expect(",");
            return new Statement.Wait(tokens, closed(argument()));
        }
        if (keyword.equals("show")
                && (words.peek(1).is("tables") || words.peek(1).is("create"))) {
            return new Statement.Read(words.rest());
        }
        return switch (keyword) {
            case "set", "reset", "show", "discard", "deallocate", "unlisten" -> aboutSession(words.take());
            case "begin", "start", "commit", "end", "rollback", "abort", "savepoint", "release" ->
                aboutBlock(words.take());
            case "declare", "fetch", "move", "close" -> aboutCursor(words.take());
            case "copy" -> copy();
            case "prepare", "execute", "listen", "notify", "grant", "revoke", "vacuum", "lock", "do", "call" ->
                throw words.unsupported(keyword.toUpperCase(Locale.ROOT) + " is not supported");
            default -> new Statement.Read(words.rest());
        };
    }

    private Statement aboutSession(Lexeme keyword) {
        return switch (keyword.value()) {
            case "set" -> set();
            case "reset" -> new Statement.Assign(settingOrAll(), List.of(), false, "RESET");
            case "show" -> new Statement.Show(settingOrAll());
            case "unlisten" -> {
                words.take();
                yield new Statement.Accepted("UNLISTEN");
            }
            case "deallocate" -> {
                words.accept("prepare");
                yield new Statement.Deallocate(nameOrAll());
            }
            default -> {
                if (words.accept("plans", "sequences", "temporary", "temp")) {
                    yield new Statement.Accepted("DISCARD");
                }
                words.expect("all");
                yield new Statement.DiscardAll();
            }
        };
    }

    private Statement set() {
        boolean forSession = words.accept("session characteristics as transaction");
        if (forSession || words.accept("transaction")) {
            return new Statement.SetModes(transactionModes(), forSession);
        }
        boolean local = words.accept("local");
        if (!words.peek(1).is("authorization")) {
            words.accept("session");
        }
        String name = setting();
        words.accept("to", "=");
        return new Statement.Assign(
                name, words.accept("default", "local") ? List.of() : words.separated(",", this::value), local, "SET");
    }

    private Statement setConfig() {
        Lexeme name = argument();
        words.expect(",");
        Lexeme value = argument();
        words.expect(",");
        boolean local = words.accept("true");
        if (!local) {
            words.expect("false");
        }
        words.expect(")");
        return new Statement.SetConfig(name, value, local);
    }

    /** A driver that writes parameters into the text puts them in parentheses, or casts them. */
    private Lexeme argument() {
        boolean enclosed = words.accept("(");
        Lexeme value = value();
        words.accept(":: text", ":: varchar");
        return enclosed ? closed(value) : value;
    }

    private String settingOrAll() {
        return words.accept("all") ? Statement.ALL : setting();
    }

    private String nameOrAll() {
        return words.accept("all") ? Statement.ALL : words.name();
    }

    private String setting() {
        for (Map.Entry<String, String> phrase : SPELLED_OUT.entrySet()) {
            if (words.accept(phrase.getKey())) {
                return phrase.getValue();
            }
        }
        return String.join(".", words.separated(".", words::name));
    }

    private Lexeme value() {
        String sign = words.accept("-") ? "-" : "";
        if (words.atEnd() || words.peek().kind() == Kind.SYMBOL) {
            throw words.expected("a value");
        }
        Lexeme value = words.take();
        return sign.isEmpty() ? value : new Lexeme(Kind.NUMBER, sign + value.value(), value.start(), value.end());
    }

    private Statement aboutBlock(Lexeme keyword) {
        if (keyword.is("savepoint")) {
            return new Statement.Savepoint(words.name());
        }
        if (keyword.is("release")) {
            words.accept("savepoint");
            return new Statement.Release(words.name());
        }
        words.accept("transaction", "work");
        if (keyword.is("begin") || keyword.is("start")) {
            return new Statement.Begin(keyword.is("begin") ? "BEGIN" : "START TRANSACTION", transactionModes());
        }
        if (keyword.is("rollback") && words.accept("to savepoint", "to")) {
            return new Statement.RollbackTo(words.name());
        }
        words.accept("and no chain");
        return new Statement.End(keyword.is("commit") || keyword.is("end"));
    }

    private Map<String, String> transactionModes() {
        Map<String, String> modes = new HashMap<>();
        while (!words.atEnd()) {
            if (words.accept("isolation level serializable")) {
                modes.put("transaction_isolation", "serializable");
            } else if (words.accept("isolation level repeatable read")) {
                modes.put("transaction_isolation", "repeatable read");
            } else if (words.accept("isolation level read committed", "isolation level read uncommitted")) {

                modes.put("transaction_isolation", "read committed");
            } else if (words.accept("read only")) {
                modes.put("transaction_read_only", "on");
            } else if (words.accept("read write")) {
                modes.put("transaction_read_only", "off");
            } else if (!words.accept(",", "deferrable", "not deferrable")) {
                throw words.expected("an isolation level, READ ONLY or READ WRITE");
            }
        }
        return modes;
    }

    private Statement aboutCursor(Lexeme keyword) {
        return switch (keyword.value()) {
            case "declare" -> declare();
            case "close" -> new Statement.Close(nameOrAll());
            default -> fetch(keyword.is("move"));
        };
    }

    private Statement declare() {
        String name = words.name();
        boolean binary = false;
        while (!words.accept("cursor")) {
            if (words.peek().is("scroll")) {
                throw words.unsupported("A cursor only moves forward");
            }
            if (words.accept("binary")) {
                binary = true;
            } else if (!words.accept("insensitive", "asensitive", "no scroll")) {
                throw words.expected("CURSOR");
            }
        }
        boolean hold = !words.accept("without hold") && words.accept("with hold");
        words.expect("for");
        return new Statement.Declare(name, binary, hold, query(words.rest()));
    }

    private Statement fetch(boolean skip) {
        words.accept("forward", "next");
        long count = 1;
        if (words.accept("all")) {
            count = Long.MAX_VALUE;
        } else if (words.peek().kind() == Kind.NUMBER && words.peek().value().matches("[1-9]\\d{0,17}")) {
            count = Long.parseLong(words.take().value());
        } else if (!words.peek().isName()
                || words.accept("backward", "prior", "first", "last", "absolute", "relative")) {
            throw words.unsupported("A cursor only moves forward, by NEXT, ALL or a number of rows");
        }
        words.accept("from", "in");
        return new Statement.Fetch(words.name(), count, skip);
    }

    private Statement copy() {
        if (namesAddress()) {
            return new Statement.Change(words.restWithDialect(), "copy");
        }
        words.take();
        if (words.accept("(")) {
            Statement.Sql query = query(words.enclosed());
            direction("to stdout");
            return new Statement.CopyOut(query, copyOptions());
        }
        List<String> path = words.separated(".", words::name);
        List<String> columns = words.accept("(") ? closed(words.separated(",", words::name)) : List.of();
        if (words.peek().is("from")) {
            if (path.size() > 2 || (path.size() == 2 && !SCHEMAS.contains(path.getFirst()))) {
                throw SqlState.UNDEFINED_TABLE.error("There is no table named " + String.join(".", path));
            }
            direction("from stdin");
            return new Statement.CopyIn(path.getLast(), columns, copyOptions());
        }
        direction("to stdout");
        String query =
                "SELECT %s FROM %s".formatted(columns.isEmpty() ? "*" : quoted(columns, ", "), quoted(path, "."));
        return new Statement.CopyOut(new Statement.Sql(query, 0, query.length()), copyOptions());
    }

    /** Whether the COPY that comes next is from or to the object store. */
    private boolean namesAddress() {
        int depth = 0;
        for (int ahead = 0; words.peek(ahead).kind() != Kind.END; ahead++) {
            Lexeme word = words.peek(ahead);
            depth += word.is("(") ? 1 : word.is(")") ? -1 : 0;
            if (depth == 0 && (word.is("from") || word.is("to"))) {
                return words.peek(ahead + 1).kind() == Kind.STRING
                        && StoreAddress.looksLike(words.peek(ahead + 1).value());
            }
        }
        return false;
    }

    private void direction(String phrase) {
        if (!words.accept(phrase)) {
            throw words.unsupported(
                    "COPY reaches no local files: use FROM STDIN or TO STDOUT, psql's \\copy, or an s3:// address");
        }
    }

    /** In parentheses, or in the older spelling without them. */
    private Map<String, String> copyOptions() {
        words.accept("with");
        Map<String, String> options = new HashMap<>();
        if (words.accept("(")) {
            closed(words.separated(",", () -> {
                String name = words.name();
                if (words.peek().is("(") || words.peek().is("*")) {
                    throw words.unsupported("COPY has no options for single columns");
                }
                boolean bare = words.peek().is(",") || words.peek().is(")");
                options.put(name, bare ? "true" : value().value());
                return name;
            }));
            return options;
        }
        while (!words.atEnd()) {
            String name = words.name();
            words.accept("as");
            switch (name) {
                case "csv", "binary" -> options.put("format", name);
                case "header" -> options.put(name, "true");
                default -> options.put(name, value().value());
            }
        }
        return options;
    }

    /** Whether REPLACE WHERE comes before an INSERT's rows. */
    private static boolean replaces(String insert) {
        Lexer lexer = new Lexer(insert);
        Lexeme last = lexer.next();
        int depth = 0;
        for (Lexeme next = lexer.next(); next.kind() != Kind.END; last = next, next = lexer.next()) {
            depth += next.is("(") ? 1 : next.is(")") ? -1 : 0;
            if (depth == 0 && Stream.of("where", "values", "select", "from").anyMatch(next::is)) {
                return last.is("replace") && next.is("where");
            }
        }
        return false;
    }

    /** Keeps a write from hiding inside a statement that counts as a read. */
    private static Statement.Sql query(Statement.Sql sql) {
        Lexeme first = new Lexer(sql.text()).next();
        if (first.kind() == Kind.WORD && CHANGES.contains(first.value())) {
            throw SqlState.SYNTAX_ERROR.error("Expected a query").at(sql.source(), sql.start());
        }
        return sql;
    }

    private <T> T closed(T inside) {
        words.expect(")");
        return inside;
    }

    private static String quoted(List<String> names, String separator) {
        return names.stream().map(Identifiers::quote).collect(Collectors.joining(separator));
    }
}
