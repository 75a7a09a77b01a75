package io.tidewater.server.postgres.catalog;

import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import io.tidewater.server.postgres.statement.StatementParser;
import io.tidewater.server.postgres.wire.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Turns a query on PostgreSQL's catalog into plain SQL on Tidewater's system tables. Each relation that it names becomes
 * a WITH clause, and each function is expanded in place. The result runs as any query does, with the caller's rights.
 * A query that uses nothing of the catalog is left as it is.
 */
public final class CatalogRewriter {
    /** What only the connection knows. */
    public interface Context {
        Map<String, String> settings();

        List<String> cursors();

        /** The number that the client was given for its cancel requests. */
        int processId();

        /** A table or view of this name hides the catalog's, unless the query says {@code pg_catalog}. */
        boolean isUserRelation(String name);
    }

    private static final int MAX_DEPTH = 100;
    private static final Pattern ARGUMENT = Pattern.compile("\\$(\\d)");

    /** These columns are lists here. In PostgreSQL they have a type whose text has spaces between the numbers. */
    private static final Pattern VECTOR = Pattern.compile("(?i)\\s*(\\w+\\.)?(indkey|indoption)");

    private static final Set<String> LIVE_RELATIONS = Set.of("pg_settings", "pg_cursors");
    private static final Set<String> BARE_FUNCTIONS =
            Set.of("current_user", "session_user", "current_role", "current_schema", "current_catalog");
    private static final Set<String> ROW_FUNCTIONS = Set.of("generate_series", "unnest", "string_to_array");
    private static final Map<String, String> TYPES =
            Map.of("oid", "BIGINT", "name", "TEXT", "regproc", "TEXT", "regnamespace", "TEXT", "char", "TEXT");

    private final Context context;
    /** In an order in which each comes after those that it reads. */
    private final Map<String, String> relations = new LinkedHashMap<>();

    private boolean usesCatalog;
    private boolean namesRelation;
    private int depth;

    private CatalogRewriter(Context context) {
        this.context = context;
    }

    public static String rewrite(String sql, Context context) {
        List<Lexeme> lexemes = Lexer.all(sql);
        CatalogRewriter rewriter = new CatalogRewriter(context);
        rewriter.survey(lexemes);
        if (!rewriter.usesCatalog) {
            return sql;
        }
        int start = lexemes.getFirst().is("explain") || lexemes.getFirst().is("describe") ? 1 : 0;
        String prefix = start == 0 ? "" : lexemes.getFirst().value() + " ";
        String body = rewriter.new Pass(sql, lexemes, start).sequence(false);
        if (rewriter.relations.isEmpty()) {
            return prefix + body;
        }
        Matcher own = Pattern.compile("(?i)\\s*with\\s+(recursive\\s)?").matcher(body);
        boolean hasWith = own.lookingAt();
        return prefix
                + (hasWith ? own.group() : "WITH ")
                + rewriter.relations.entrySet().stream()
                        .map(entry -> "\"%s\" AS (%s)".formatted(entry.getKey(), entry.getValue()))
                        .collect(Collectors.joining(",\n"))
                + (hasWith ? ",\n" + body.substring(own.end()) : "\n" + body);
    }

    private void survey(List<Lexeme> lexemes) {
        for (int index = 0; index < lexemes.size(); index++) {
            Lexeme lexeme = lexemes.get(index);
            Lexeme next = lexemes.get(Math.min(index + 1, lexemes.size() - 1));
            if (lexeme.isName()) {
                boolean schema =
                        lexeme.value().equals("pg_catalog") || lexeme.value().equals("information_schema");
                namesRelation |= (schema && next.is(".") && !isCall(lexemes, index + 2))
                        || (isRelation(lexeme.value()) && !context.isUserRelation(lexeme.value()));
                usesCatalog |= namesRelation
                        || (schema && next.is("."))
                        || (next.is("(") && isFunction(lexeme.value()))
                        || (lexeme.kind() == Lexeme.Kind.WORD && BARE_FUNCTIONS.contains(lexeme.value()));
            }
        }
    }

    private static boolean isCall(List<Lexeme> lexemes, int index) {
        return index + 1 < lexemes.size() && lexemes.get(index + 1).is("(");
    }

    private static boolean isRelation(String name) {
        return CatalogDefinitions.RELATIONS.containsKey(name) || LIVE_RELATIONS.contains(name);
    }

    private static boolean isFunction(String name) {
        return CatalogDefinitions.FUNCTIONS.containsKey(name)
                || name.equals("pg_backend_pid")
                || name.equals("current_setting")
                || name.equals("set_config");
    }

    private String translate(String sql) {
        return new Pass(sql, Lexer.all(sql), 0).sequence(false);
    }

    /** Defines the relation if this is its first use, and returns the name that it goes by. */
    private String use(String path) {
        String name = path.substring(path.indexOf('.') + 1);
        if (!relations.containsKey(name)) {
            String sql = switch (path) {
                case "pg_settings" ->
                    context.settings().entrySet().stream()
                            .map(entry ->
                                    "(%s, %s)".formatted(Lexer.quote(entry.getKey()), Lexer.quote(entry.getValue())))
                            .collect(Collectors.joining(", ", "SELECT * FROM (VALUES ", ") s(name, setting)"));
                case "pg_cursors" ->
                    context.cursors().stream()
                            .map(Lexer::quote)
                            .collect(Collectors.joining(", ", "SELECT unnest(CAST([", "] AS TEXT[])) AS name"));
                default -> translate(CatalogDefinitions.RELATIONS.getOrDefault(path, ""));
            };
            relations.put(name, sql);
        }
        return '"' + name + '"';
    }

    /** The arguments have been translated already. */
    private String expand(String function, List<String> arguments) {
        if (function.equals("current_setting")) {
            return setting(arguments);
        }
        if (function.equals("pg_backend_pid")) {
            return "CAST(%s AS INTEGER)".formatted(context.processId());
        }
        if (function.equals("set_config")) {
            return unchangedSetting(arguments);
        }
        String expanded = ARGUMENT.matcher(translate(CatalogDefinitions.FUNCTIONS.getOrDefault(function, "")))
                .replaceAll(match -> {
                    int index = Integer.parseInt(match.group(1)) - 1;
                    if (index < 0) {
                        return Matcher.quoteReplacement(String.join(",", arguments));
                    }
                    return Matcher.quoteReplacement(
                            index < arguments.size() ? "(" + arguments.get(index) + ")" : "NULL");
                });
        return "(" + expanded + ")";
    }

    private String setting(List<String> arguments) {
        List<Lexeme> name = Lexer.all(arguments.isEmpty() ? "" : arguments.getFirst());
        if (arguments.isEmpty()) {
            throw SqlState.UNDEFINED_OBJECT.error("current_setting needs the name of a setting");
        }
        if (name.size() != 1 || name.getFirst().kind() != Lexeme.Kind.STRING) {
            return expand("pg_setting_named", arguments);
        }
        String value = context.settings().get(name.getFirst().value().toLowerCase(Locale.ROOT));
        if (value == null && arguments.size() == 1) {
            throw SqlState.UNDEFINED_OBJECT.error(
                    "There is no setting named " + arguments.getFirst().strip());
        }
        return "CAST(%s AS TEXT)".formatted(value == null ? "NULL" : Lexer.quote(value));
    }

    /** A query cannot change a setting, but it may confirm one. */
    private String unchangedSetting(List<String> arguments) {
        String value = setting(arguments.stream().limit(1).toList());
        if (arguments.size() < 2
                || !value.equals("CAST(%s AS TEXT)".formatted(arguments.get(1).strip()))) {
            throw SqlState.NOT_SUPPORTED.error("To change a setting, set_config must be all that a SELECT has");
        }
        return value;
    }

    /** One reading of one text. */
    private final class Pass {
        private final String sql;
        private final List<Lexeme> lexemes;
        private final Lexeme end;

        /** The functions that were replaced, by the item that has its label from each. */
        private final Map<WholeItems.Span, String> labels = new HashMap<>();

        private int next;

        Pass(String sql, List<Lexeme> lexemes, int start) {
            this.sql = sql;
            this.lexemes = lexemes;
            this.end = new Lexeme(Lexeme.Kind.END, "", sql.length(), sql.length());
            this.next = start;
        }

        /** Up to the end, or in a group up to its closing bracket or, for an argument, to a comma. */
        String sequence(boolean argument) {
            if (++depth > MAX_DEPTH) {
                throw SqlState.LIMIT_EXCEEDED.error("The catalog query is nested too deeply");
            }
            List<String> parts = new ArrayList<>();
            long length = 0;
            boolean inItems = false;
            int itemStart = -1;
            boolean inCast = namesRelation && peek(-2).is("cast") && peek(-1).is("(");
            while (next < lexemes.size() && !(depth > 1 && (closes(peek(0)) || (argument && peek(0).is(","))))) {
                boolean beginsItem = inItems && (peek(-1).is("select") || peek(-1).is(","));
                boolean endsItems = peek(0).is("from") || (peek(0).is("order") && peek(1).is("by"));
                inItems = peek(0).is("select") || (inItems && !endsItems);
                itemStart = beginsItem ? next : itemStart;
                step(parts, beginsItem, inCast);
                String label = labels.get(new WholeItems.Span(itemStart, next));
                if (label != null) {
                    parts.add(" AS \"%s\"".formatted(label));
                }
                length += parts.isEmpty() ? 0 : parts.getLast().length();
                if (length > StatementParser.MAX_CHARS) {
                    throw SqlState.LIMIT_EXCEEDED.error("The catalog query is too large");
                }
            }
            depth--;
            return String.join("", parts);
        }

        /** Adds one part for each operand or operator, so that a cast finds its operand in the last one. */
        private void step(List<String> parts, boolean beginsItem, boolean inCast) {
            String gap = peek(0).start() > peek(-1).end() || next == 0 ? " " : "";
            Lexeme first = peek(0);
            if (first.is("::") && !parts.isEmpty()) {
                next++;
                parts.add(cast(parts.removeLast()));
            } else if (first.is("as") && inCast && peek(2).is(")") && isCatalogType(peek(1))) {
                next++;
                String operand = String.join("", parts);
                boolean givesName = namesObject(peek(0).value()) && !isGiven(operand);
                String type = TYPES.getOrDefault(peek(0).value(), givesName ? "TEXT" : "BIGINT");
                parts.clear();
                parts.add(cast(namesObject(peek(0).value()) ? operand : "(" + operand + ")") + " AS " + type);
            } else if (first.is("collate") && namesRelation) {
                next++;
                path();
            } else if (first.is("operator") && peek(1).is("(") && peek(2).is("pg_catalog") && peek(5).is(")")) {
                String symbol = peek(4).value();
                next += 6;
                parts.add(" " + symbol);
            } else if (namesRelation && isNoFunction()) {
                next++;
                parts.add(gap + "'-'");
            } else if (first.is("(") || first.is("[")) {
                parts.add(gap + group());
            } else if (first.isName()) {
                parts.add(gap + named(beginsItem));
            } else {
                parts.add(gap + source(next++));
            }
        }

        /** A column that names a function is text here. In PostgreSQL it is also a number, whose 0 is shown as a hyphen. */
        private boolean isNoFunction() {
            return peek(0).kind() == Lexeme.Kind.NUMBER
                    && peek(0).value().equals("0")
                    && Stream.of("=", "!=", "<>").anyMatch(peek(-1)::is)
                    && Stream.of("typinput", "typoutput", "typreceive", "typsend")
                            .anyMatch(peek(-2)::is);
        }

        private String group() {
            String opening = source(next++);
            String inside = sequence(false);
            return opening + inside + (next < lexemes.size() ? source(next++) : "");
        }

        private String cast(String operand) {
            int start = next;
            String type = path();
            if (namesObject(type)) {
                return " " + expand(isGiven(operand) ? "to_" + type : "pg_show_" + type, List.of(operand));
            }
            if (namesRelation
                    && type.matches("varchar|text")
                    && VECTOR.matcher(operand).matches()) {
                return " array_to_string(%s, ' ')".formatted(operand);
            }
            String written = next > start ? source(next - 1) : "";
            return operand + "::"
                    + (type.equals("char") && !namesRelation ? written : TYPES.getOrDefault(type, written));
        }

        /** Whether a value is text from the client, and so a name to look up, and not a column's OID to show. */
        private static boolean isGiven(String operand) {
            return operand.strip().startsWith("'") || operand.strip().startsWith("$");
        }

        private static boolean namesObject(String type) {
            return type.equals("regclass") || type.equals("regtype");
        }

        private static boolean isCatalogType(Lexeme type) {
            return type.kind() == Lexeme.Kind.WORD && (namesObject(type.value()) || TYPES.containsKey(type.value()));
        }

        private String named(boolean beginsItem) {
            int start = next;
            boolean alias = peek(-1).is("as") || peek(-1).is(".");
            boolean qualified = peek(0).value().equals("pg_catalog") && peek(1).is(".");
            String path = path();
            boolean word = lexemes.get(start).kind() == Lexeme.Kind.WORD && !alias;
            boolean bare = word && (BARE_FUNCTIONS.contains(path) || (namesRelation && path.equals("user")));
            if ((peek(0).is("(") && isFunction(path) && !alias) || bare) {
                String expanded = expand(path.equals("user") ? "current_user" : path, arguments());
                WholeItems.around(lexemes, start, next).ifPresent(item -> labels.put(item, path));
                return expanded;
            }
            if (namesRelation && peek(0).is("(") && ROW_FUNCTIONS.contains(path) && !beginsItem) {
                return rowSource(path);
            }
            if (!alias && !peek(0).is("(") && isRelation(path) && (qualified || !context.isUserRelation(path))) {
                return use(path);
            }
            if (!peek(0).is("(") && (qualified || path.startsWith("information_schema.")) && isAfterFrom(start)) {
                throw SqlState.UNDEFINED_TABLE.error("Tidewater's catalog has no relation " + path);
            }
            int first = qualified && next > start + 2 ? start + 2 : start;
            return sql.substring(lexemes.get(first).start(), peek(-1).end());
        }

        /** In PostgreSQL any function can stand in FROM, and there its alias also names its one column. */
        private String rowSource(String function) {
            boolean inList = peek(-2).is("from") || peek(-2).is("join") || peek(-2).is(",");
            String call = function + group();
            int name = peek(0).is("as") ? 1 : 0;
            boolean ends = peek(name + 1).kind() == Lexeme.Kind.END
                    || Stream.of(",", ")", "where").anyMatch(peek(name + 1)::is);
            if (!inList || !peek(name).isName() || !ends) {
                return call;
            }
            next += name + 1;
            String rows = function.equals("string_to_array") ? "(SELECT " + call + ")" : call;
            return "%s %s(%s)".formatted(rows, source(next - 1), source(next - 1));
        }

        private boolean isAfterFrom(int index) {
            return index > 0
                    && (lexemes.get(index - 1).is("from")
                            || lexemes.get(index - 1).is("join"));
        }

        private List<String> arguments() {
            List<String> arguments = new ArrayList<>();
            if (peek(0).is("(")) {
                do {
                    next++;
                    arguments.add(sequence(true));
                } while (peek(0).is(","));
                next++;
            }
            return arguments.stream().filter(argument -> !argument.isBlank()).toList();
        }

        /** Takes names with dots between them, and returns them without any {@code pg_catalog}. */
        private String path() {
            StringBuilder path =
                    new StringBuilder(peek(0).isName() ? lexemes.get(next++).value() : "");
            while (peek(0).is(".") && peek(1).isName()) {
                path.append('.').append(peek(1).value());
                next += 2;
            }
            return path.toString().replaceFirst("^pg_catalog\\.", "");
        }

        private Lexeme peek(int ahead) {
            return next + ahead >= 0 && next + ahead < lexemes.size() ? lexemes.get(next + ahead) : end;
        }

        private String source(int index) {
            return sql.substring(lexemes.get(index).start(), lexemes.get(index).end());
        }

        private static boolean closes(Lexeme lexeme) {
            return lexeme.is(")") || lexeme.is("]");
        }
    }
}
