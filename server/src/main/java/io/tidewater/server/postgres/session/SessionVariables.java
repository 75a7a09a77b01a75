package io.tidewater.server.postgres.session;

import io.tidewater.core.Level;
import io.tidewater.core.Token;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.sql.SqlDialect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.StringTokenizer;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A connection's settings, by their names in lower case. It is immutable, so a transaction block restores them by
 * keeping an old copy. A value that would change the meaning of SQL, and that Tidewater cannot obey, is refused.
 */
final class SessionVariables {
    static final String TOKEN = "tidewater.token";
    static final String CUT = "tidewater.cut";

    /** Before the name of a block's mode, it names the mode that blocks begin with. */
    static final String DEFAULT = "default_";

    /** The names under which drivers expect to be told of each change. */
    static final List<String> REPORTED = List.of(
            "server_version",
            "server_encoding",
            "client_encoding",
            "application_name",
            "DateStyle",
            "IntervalStyle",
            "TimeZone",
            "integer_datetimes",
            "standard_conforming_strings",
            "is_superuser",
            "session_authorization",
            "in_hot_standby",
            "default_transaction_read_only");

    private static final String AFTER = "tidewater.after";
    private static final String AT = "tidewater.at";
    private static final String SINCE = "tidewater.since";
    private static final String CHANGES = "tidewater.changes";
    private static final String WITHOUT_ERASED = "tidewater.without_erased";
    private static final String WITHOUT_EXPIRED = "tidewater.without_expired";
    private static final String LEVEL = "tidewater.level";
    private static final String DIALECT = "tidewater.dialect";
    private static final String TIMEOUT = "statement_timeout";
    private static final String READ_ONLY = "transaction_read_only";
    static final String ISOLATION = "transaction_isolation";
    private static final String TOKEN_GAPS = ", \t\n\r\f\013";
    private static final int MAX_FREE_CHARS = 1_024;
    private static final int ENTRY_BYTES = 64;

    /** Tokens are kept as text, and also taken apart. */
    private static final int BYTES_PER_CHAR = 16;

    /** {@code check} gives the value to keep, or fails. */
    private record Variable(String initial, UnaryOperator<String> check) {}

    private static final Map<String, Variable> KNOWN = Map.ofEntries(
            Map.entry(AFTER, new Variable("", SessionVariables::joinTokens)),
            Map.entry(AT, new Variable("", SessionVariables::joinTokens)),
            Map.entry(SINCE, new Variable("", SessionVariables::joinTokens)),
            Map.entry(CHANGES, new Variable("off", SessionVariables::checkSwitch)),
            Map.entry(WITHOUT_EXPIRED, new Variable("off", SessionVariables::checkSwitch)),
            Map.entry(WITHOUT_ERASED, new Variable("off", SessionVariables::checkSwitch)),
            Map.entry(
                    LEVEL, new Variable("replicated", text -> Level.parse(text).label())),
            Map.entry(DIALECT, new Variable("postgres", SessionVariables::checkDialect)),
            Map.entry(TIMEOUT, new Variable("0", SessionVariables::checkDuration)),
            Map.entry(READ_ONLY, new Variable("off", SessionVariables::checkSwitch)),
            Map.entry(DEFAULT + READ_ONLY, new Variable("off", SessionVariables::checkSwitch)),
            Map.entry("client_encoding", new Variable("UTF8", SessionVariables::checkEncoding)),
            only("timezone", "UTC", "(etc/)?(utc|gmt|uct|zulu)|z|(gmt|utc)?[-+]?0+(:00)?"),
            only("datestyle", "ISO, MDY", "iso(, ?(mdy|dmy|ymd))?"),
            only("intervalstyle", "postgres", "postgres"),
            only("standard_conforming_strings", "on", "on|true"),
            only("bytea_output", "hex", "hex"),
            only("search_path", "\"$user\", public", "(.*[ ,])?\"?public\"?([ ,].*)?"),
            Map.entry(ISOLATION, new Variable("repeatable read", SessionVariables::checkIsolation)),
            Map.entry(DEFAULT + ISOLATION, new Variable("repeatable read", SessionVariables::checkIsolation)),
            only("session_authorization", "tidewater", "tidewater"),
            free("application_name", ""),
            Map.entry("extra_float_digits", new Variable("1", SessionVariables::checkFloatDigits)),
            free("client_min_messages", "notice"),
            free("lock_timeout", "0"),
            free("idle_in_transaction_session_timeout", "0"),
            free("synchronous_commit", "on"),
            free("jit", "off"),
            free("geqo", "off"),
            fixed(TOKEN, ""),
            fixed(CUT, ""),
            fixed("server_version", "14.0"),
            fixed("server_version_num", "140000"),
            fixed("server_encoding", "UTF8"),
            fixed("integer_datetimes", "on"),
            fixed("is_superuser", "off"),
            fixed("in_hot_standby", "off"),
            fixed("max_identifier_length", "63"),
            fixed("default_table_access_method", "heap"),
            fixed("max_index_keys", "32"));

    private final Map<String, String> initial;
    private final Map<String, String> changed;

    // Every statement needs these, so they are read once.
    private final List<Token> after;
    private final List<Token> at;
    private final List<Token> since;
    private final boolean changes;
    private final boolean withoutErased;
    private final boolean withoutExpired;
    private final Level level;
    private final int timeoutMillis;

    private SessionVariables(
            Map<String, String> initial, Map<String, String> changed, @Nullable SessionVariables before) {
        this.initial = initial;
        this.changed = changed;
        after = read(AFTER, SessionVariables::tokens, before, SessionVariables::after);
        at = readsAtDurable() ? List.of() : read(AT, SessionVariables::tokens, before, SessionVariables::at);
        since = read(SINCE, SessionVariables::tokens, before, SessionVariables::since);
        changes = read(CHANGES, "on"::equals, before, SessionVariables::changes);
        withoutErased = read(WITHOUT_ERASED, "on"::equals, before, SessionVariables::withoutErased);
        withoutExpired = read(WITHOUT_EXPIRED, "on"::equals, before, SessionVariables::withoutExpired);
        level = read(LEVEL, Level::parse, before, SessionVariables::level);
        timeoutMillis = read(TIMEOUT, SessionVariables::limitMillis, before, SessionVariables::timeoutMillis);
    }

    static SessionVariables atStartup(Map<String, String> given, long timeoutMillis) {
        Map<String, String> initial = new HashMap<>(Map.of(TIMEOUT, timeoutMillis + "ms"));
        given.forEach((name, value) -> initial.put(name, variable(name).check().apply(value)));
        return new SessionVariables(initial, Map.of(), null);
    }

    String get(String name) {
        String value = changed.get(name);
        value = value == null ? initial.get(name) : value;
        return value == null ? variable(name).initial() : value;
    }

    /** Null goes back to the value at the start. */
    SessionVariables with(String name, @Nullable String value) {
        Map<String, String> values = new HashMap<>(changed);
        Variable variable = variable(name);
        values.compute(name, (_, _) -> value == null ? null : variable.check().apply(value));
        return new SessionVariables(initial, values, this);
    }

    /** As in PostgreSQL, the modes of the block stay. */
    SessionVariables reset() {
        Map<String, String> modes = new HashMap<>(changed);
        modes.keySet().retainAll(List.of(READ_ONLY, ISOLATION));
        return new SessionVariables(initial, modes, this);
    }

    /** The heap that it takes beyond what it shares with the others, if they are kept too. */
    @SuppressWarnings("ReferenceEquality") // Equal texts may be copies.
    long weightBeyond(@Nullable SessionVariables others) {
        long bytes = 0;
        for (Map.Entry<String, String> value : changed.entrySet()) {
            boolean isShared = others != null && value.getValue() == others.changed.get(value.getKey());
            bytes += ENTRY_BYTES
                    + (isShared ? 0 : (long) BYTES_PER_CHAR * value.getValue().length());
        }
        return bytes;
    }

    /** Whether at most Tidewater's own settings differ, of which drivers are never told. */
    boolean reportsLike(SessionVariables others) {
        return !differsInReported(changed, others) && !differsInReported(others.changed, this);
    }

    private static boolean differsInReported(Map<String, String> values, SessionVariables others) {
        for (Map.Entry<String, String> value : values.entrySet()) {
            if (!value.getKey().startsWith("tidewater.") && !value.getValue().equals(others.get(value.getKey()))) {
                return true;
            }
        }
        return false;
    }

    SortedMap<String, String> all() {
        SortedMap<String, String> all = new TreeMap<>();
        KNOWN.keySet().forEach(name -> all.put(name, get(name)));
        return all;
    }

    List<Token> after() {
        return after;
    }

    List<Token> at() {
        return at;
    }

    /** Whether each table is read at its watermark of that stage. {@link #at} is empty then. */
    boolean readsAtDurable() {
        return get(AT).equalsIgnoreCase(Level.DURABLE.label());
    }

    List<Token> since() {
        return since;
    }

    boolean withoutErased() {
        return withoutErased;
    }

    boolean withoutExpired() {
        return withoutExpired;
    }

    boolean changes() {
        return changes;
    }

    Level level() {
        return level;
    }

    SqlDialect dialect() {
        return get(DIALECT).equals("duckdb") ? SqlDialect.DUCKDB : SqlDialect.POSTGRES;
    }

    boolean isReadOnly() {
        return get(READ_ONLY).equals("on");
    }

    /** What {@link #withDefaultModes} would give, without making it. */
    boolean isReadOnlyByDefault() {
        String mode = changed.getOrDefault(READ_ONLY, get(DEFAULT + READ_ONLY));
        return !mode.equals("off") && checkSwitch(mode).equals("on");
    }

    /** Whether the client itself has set a default isolation level under which a transaction's reads agree. */
    boolean asksForOneCut() {
        String level = changed.getOrDefault(DEFAULT + ISOLATION, initial.get(DEFAULT + ISOLATION));
        return level != null && !level.startsWith("read ");
    }

    boolean isSerializable() {
        return get(ISOLATION).equals("serializable");
    }

    /** Whether the setting is a mode of one transaction, and so ends with it. */
    static boolean isMode(String name) {
        return name.equals(READ_ONLY) || name.equals(ISOLATION);
    }

    /** The modes of a block that begins now, and of any statement outside one: the defaults, unless this request has set others. */
    SessionVariables withDefaultModes() {
        return with(READ_ONLY, changed.getOrDefault(READ_ONLY, get(DEFAULT + READ_ONLY)))
                .with(ISOLATION, changed.getOrDefault(ISOLATION, get(DEFAULT + ISOLATION)));
    }

    int timeoutMillis() {
        return timeoutMillis;
    }

    private <T> T read(
            String name,
            Function<String, T> parser,
            @Nullable SessionVariables before,
            Function<SessionVariables, T> known) {
        String text = get(name);
        return before != null && before.get(name).equals(text) ? known.apply(before) : parser.apply(text);
    }

    private static int limitMillis(String text) {
        long millis = millis(text);
        return (int) (millis == 0 ? Integer.MAX_VALUE : Math.min(millis, Integer.MAX_VALUE));
    }

    private static Variable variable(String name) {
        Variable variable = KNOWN.get(name);
        if (variable == null) {
            throw SqlState.UNDEFINED_OBJECT.error("There is no setting named \"%s\"; see SHOW ALL".formatted(name));
        }
        return variable;
    }

    private static List<Token> tokens(String text) {
        List<Token> tokens = new ArrayList<>();
        StringTokenizer parts = new StringTokenizer(text, TOKEN_GAPS);
        while (parts.hasMoreTokens()) {
            tokens.add(Token.parse(parts.nextToken()));
        }
        tokens.forEach(Token::requireHistory);
        return List.copyOf(tokens);
    }

    /** The tokens themselves are checked when the new settings are made. */
    private static String joinTokens(String text) {
        StringJoiner joined = new StringJoiner(",");
        new StringTokenizer(text, TOKEN_GAPS).asIterator().forEachRemaining(part -> joined.add(part.toString()));
        return joined.toString();
    }

    private static long millis(String text) {
        String spelled = text.matches("\\d+") ? text + "ms" : text.replace("min", "m");
        return Setting.millis(TIMEOUT, "", "").parser().apply(spelled);
    }

    private static String checkDuration(String text) {
        try {
            return millis(text) == 0 ? "0" : text;
        } catch (IllegalArgumentException | ArithmeticException _) {
            throw SqlState.INVALID_VALUE.error(TIMEOUT + " must be milliseconds, or a time such as '30s' or '5min'");
        }
    }

    private static String checkDialect(String text) {
        if (!text.matches("(?i)duckdb|postgres(ql)?")) {
            throw SqlState.INVALID_VALUE.error(DIALECT + " must be postgres or duckdb");
        }
        return text.equalsIgnoreCase("duckdb") ? "duckdb" : "postgres";
    }

    private static String checkSwitch(String text) {
        return Stream.of("on|true|yes|1", "off|false|no|0")
                .filter(text.toLowerCase(Locale.ROOT)::matches)
                .map(spellings -> spellings.substring(0, spellings.indexOf('|')))
                .findFirst()
                .orElseThrow(() -> SqlState.INVALID_VALUE.error("The value must be on or off"));
    }

    /** A block reads at one cut, which is stronger than the two lower levels. */
    private static String checkIsolation(String text) {
        if (!text.matches("(?i)serializable|repeatable read|read (un)?committed")) {
            throw SqlState.INVALID_VALUE.error("The value must be an isolation level");
        }
        return text.equalsIgnoreCase("serializable") ? "serializable" : "repeatable read";
    }

    /** SQL_ASCII means that bytes pass unchanged, and is what a client without a locale asks for. */
    private static String checkEncoding(String text) {
        if (!text.matches("(?i)'?(utf-?8|unicode|sql_ascii)'?")) {
            throw SqlState.NOT_SUPPORTED.error("client_encoding can only be UTF8");
        }
        return text.equalsIgnoreCase("sql_ascii") ? "SQL_ASCII" : "UTF8";
    }

    /** Any positive value gives the shortest digits that are exact. The others would round. */
    private static String checkFloatDigits(String text) {
        if (!text.matches("[1-3]")) {
            throw SqlState.NOT_SUPPORTED.error("extra_float_digits can only be 1, 2 or 3");
        }
        return text;
    }

    /** A setting that takes any spelling of its one value. */
    private static Map.Entry<String, Variable> only(String name, String value, String spellings) {
        return Map.entry(name, new Variable(value, text -> {
            if (text.length() > MAX_FREE_CHARS || !text.toLowerCase(Locale.ROOT).matches(spellings)) {
                throw SqlState.NOT_SUPPORTED.error("%s can only be %s".formatted(name, value));
            }
            return value;
        }));
    }

    /** A setting that drivers send, and that has nothing to act on. */
    private static Map.Entry<String, Variable> free(String name, String value) {
        return Map.entry(name, new Variable(value, text -> text.substring(0, Math.min(text.length(), MAX_FREE_CHARS))));
    }

    private static Map.Entry<String, Variable> fixed(String name, String value) {
        return Map.entry(name, new Variable(value, _ -> {
            throw SqlState.FIXED_SETTING.error(name + " cannot be set");
        }));
    }
}
