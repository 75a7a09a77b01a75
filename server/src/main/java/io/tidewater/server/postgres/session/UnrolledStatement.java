package io.tidewater.server.postgres.session;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import io.tidewater.server.postgres.types.BindParameters;
import io.tidewater.server.postgres.types.PostgresType;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.sql.SqlService;
import io.tidewater.spi.sql.Untyped;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A statement in which each element of an array is a parameter of its own. {@code = ANY($1)} becomes {@code IN ($1, $2)},
 * so that the elements take the other side's type, and a list of keys is looked up and not scanned for.
 *
 * @param compared the indexes of the parameters that stood in such a comparison
 */
public record UnrolledStatement(
        String sql, List<Integer> declaredOids, List<@Nullable Object> values, Set<Integer> compared) {
    /** The longest statement that runs. */
    private static final int MAX_CHARS = 1 << 20;

    private static final int MAX_DECIMAL_DIGITS = 38;

    /** A test of whether a value is in an array. Its text from {@code start} to {@code end} is replaced. */
    private record Membership(int start, int end, String opening, String cast, String closing) {}

    /** With no values, as when a statement is only described, every array has one element. */
    static UnrolledStatement of(
            String sql, List<Integer> declaredOids, List<@Nullable Object> values, SqlDialect dialect) {
        return of(sql, declaredOids, values, dialect, true, Objects::isNull);
    }

    /** For DuckDB's dialect, in which a NULL in place of an array is an empty one. */
    public static UnrolledStatement ofArraysOnly(
            String sql, List<@Nullable Object> values, Predicate<@Nullable Object> isNullElement) {
        return of(sql, List.of(), values, SqlDialect.DUCKDB, false, isNullElement);
    }

    private static UnrolledStatement of(
            String sql,
            List<Integer> declaredOids,
            List<@Nullable Object> values,
            SqlDialect dialect,
            boolean unrollsNulls,
            Predicate<@Nullable Object> isNullElement) {
        requireRoom(sql.length());
        List<Integer> oids = new ArrayList<>(declaredOids);
        oids.replaceAll(
                oid -> PostgresType.withArrayOid(oid).map(PostgresType::oid).orElse(oid));
        oids.addAll(Collections.nCopies(Math.max(0, values.size() - oids.size()), BindParameters.UNSPECIFIED));
        List<@Nullable Object> flat = new ArrayList<>(values);
        Set<Integer> compared = new HashSet<>();
        List<Lexeme> lexemes = sql.contains("$") ? Lexer.all(sql) : List.of();
        StringBuilder result = new StringBuilder();
        int copied = 0;
        for (int at = 0; at < lexemes.size(); at++) {
            Lexeme lexeme = lexemes.get(at);
            int index = lexeme.kind() == Lexeme.Kind.PARAMETER ? lexeme.parameterNumber() - 1 : -1;
            if (index < 0 || (!unrollsNulls && index < values.size() && values.get(index) == null)) {
                continue;
            }
            List<?> array = index < values.size() && values.get(index) instanceof List<?> list ? list : null;
            // DuckDB's "IN list" differs from SQL's "IN (...)" if it has a NULL or is empty.
            boolean staysList = array != null
                    && is(lexemes, at - 1, "in")
                    && (!isWholeList(lexemes, at)
                            || array.isEmpty()
                            || array.stream().anyMatch(isNullElement));
            Membership membership = staysList ? null : membership(lexemes, at, array != null);
            // Each element keeps its own scale, which the cast of a list would not.
            Casts.Cast ofList = membership == null ? Casts.of(lexemes, at) : null;
            boolean keepsScales = ofList != null && ofList.isArray() && ofList.isToBareNumeric();
            String cast = membership != null ? membership.cast() : keepsScales ? "::numeric" : "";
            if (array != null && membership == null && !isOfOneType(array)) {
                // DuckDB would find one type for the elements before it cast the list.
                String target = ofList == null || !ofList.isArray() || keepsScales ? null : ofList.type();
                cast = target == null ? cast : "::" + target;
                if (target == null) {
                    requireOneDecimal(array, lexeme);
                }
            }
            StringBuilder elements = new StringBuilder(lexeme.value()).append(cast);
            if (array != null) {
                flat.set(index, array.isEmpty() ? null : array.getFirst());
                for (int element = 1; element < array.size(); element++) {
                    flat.add(array.get(element));
                    oids.add(oids.get(index));
                    elements.append(", $").append(flat.size()).append(cast);
                    requireRoom(result.length() + elements.length());
                }
                if (membership != null && dialect == SqlDialect.POSTGRES && mayRoundAsReals(array)) {
                    elements.append(", CASE WHEN '%s' IS NOT NULL THEN %s%s END"
                            .formatted(Untyped.ARRAY_MARK, lexeme.value(), cast));
                }
            }
            boolean empty = array != null && array.isEmpty();
            boolean declared = index < declaredOids.size() && !oids.get(index).equals(declaredOids.get(index));
            if (membership != null) {
                compared.add(index);
                result.append(sql, copied, membership.start())
                        .append(membership.opening())
                        .append(empty ? "SELECT " + elements + " WHERE false" : elements)
                        .append(membership.closing());
                copied = membership.end();
            } else if (array != null || declared) {
                boolean isNull = array == null && !values.isEmpty();
                String list = "[" + elements + (empty ? "][1:0]" : "]");
                result.append(
                                sql,
                                copied,
                                lexemes.get(ofList != null && keepsScales ? ofList.first() : at)
                                        .start())
                        .append(
                                isNull
                                        ? " CASE WHEN true THEN NULL ELSE " + list + " END "
                                        : staysList ? " " + list : " (" + list + ")");
                copied = lexemes.get(ofList != null && keepsScales ? ofList.last() : at)
                        .end();
            }
        }
        return new UnrolledStatement(result.append(sql, copied, sql.length()).toString(), oids, flat, compared);
    }

    /** Whether a parameter after IN is all that a value is tested against. It is not in {@code FOR x IN $1} or {@code IN $1 || [7]}. */
    private static boolean isWholeList(List<Lexeme> lexemes, int at) {
        boolean isLoop = is(lexemes, at - 3, "for") || (is(lexemes, at - 5, "for") && is(lexemes, at - 3, ","));
        return !isLoop && Stream.of("[", "|", ".").noneMatch(next -> is(lexemes, at + 1, next));
    }

    /** In PostgreSQL, a list's numbers are rounded to a REAL that they meet, and an array's are not. */
    private static boolean mayRoundAsReals(List<?> array) {
        return array.stream()
                .anyMatch(element -> element instanceof BigDecimal
                        || (array.size() > 1
                                && (element instanceof Long || element instanceof Integer)
                                && element instanceof Number whole
                                && (long) whole.floatValue() != whole.longValue()));
    }

    /** Each decimal has a type of its own. */
    private static boolean isOfOneType(List<?> array) {
        List<Class<?>> classes = array.stream()
                .filter(Objects::nonNull)
                .<Class<?>>map(element -> element instanceof Integer ? Long.class : element.getClass())
                .distinct()
                .toList();
        return classes.size() <= 1 && !classes.contains(BigDecimal.class);
    }

    /** DuckDB would round them all to the places that are left beside the largest. */
    private static void requireOneDecimal(List<?> array, Lexeme parameter) {
        long wholeDigits = 0;
        long places = 0;
        for (Object element : array) {
            if (element instanceof Double || element instanceof Float) {
                return;
            }
            if (element instanceof Number number) {
                BigDecimal exact = new BigDecimal(number.toString());
                wholeDigits = Math.max(wholeDigits, (long) exact.precision() - exact.scale());
                places = Math.max(places, exact.stripTrailingZeros().scale());
            }
        }
        if (places > 0 && wholeDigits + places > MAX_DECIMAL_DIGITS) {
            throw SqlState.OUT_OF_RANGE.error("No DECIMAL holds all the numbers of %s; cast it, as in %<s::DOUBLE[]"
                    .formatted(parameter.value()));
        }
    }

    UnrolledStatement withSql(String other) {
        return new UnrolledStatement(other, declaredOids, values, compared);
    }

    public static void requireRoom(int characters) {
        if (characters > MAX_CHARS) {
            throw Problem.of(
                            ErrorCode.TOO_LARGE,
                            "A statement can have at most %s characters, and each element of an array adds about 8 wherever it is named"
                                    .formatted(MAX_CHARS))
                    .withOutcome(Outcome.NOT_WRITTEN)
                    .toException();
        }
    }

    /** Whether the values have no bearing on the unrolled text, as there are no arrays among them. */
    public static boolean isFlat(List<Integer> declaredOids, List<@Nullable Object> values) {
        for (Object value : values) {
            if (value instanceof List) {
                return false;
            }
        }
        return !values.isEmpty() || declaredOids.isEmpty();
    }

    /** The parameters' types as the client sees them. */
    SqlService.Description rollUp(SqlService.Description found) {
        List<ResultColumn> parameters = new ArrayList<>(found.parameters());
        for (int index : compared) {
            ResultColumn element = parameters.get(index);
            parameters.set(index, new ResultColumn(element.name(), element.sqlType() + "[]", ColumnType.TEXT, true));
        }
        return new SqlService.Description(parameters, found.columns());
    }

    /** {@code IN $1} and {@code IN ($1)} count only if the value is an array. */
    private static @Nullable Membership membership(List<Lexeme> lexemes, int at, boolean isArray) {
        Casts.Cast array = is(lexemes, at + 1, "::") ? Casts.of(lexemes, at) : null;
        if (array != null && !array.isArray()) {
            return null;
        }
        int last = array == null ? at : array.last();
        int start = lexemes.get(at).start();
        int end = lexemes.get(last).end();
        // A bare numeric would round to three places, and a decimal parameter has its own scale.
        String cast = array == null || array.isToBareNumeric() ? "" : "::" + array.type();
        if (isArray && is(lexemes, at - 1, "in")) {
            return new Membership(start, end, " (", cast, ")");
        }
        if (!is(lexemes, at - 1, "(") || !is(lexemes, last + 1, ")")) {
            return null;
        }
        if (isArray && is(lexemes, at - 2, "in")) {
            return new Membership(start, end, "", cast, "");
        }
        boolean any = (is(lexemes, at - 3, "=") || is(lexemes, at - 3, "==")) && is(lexemes, at - 2, "any");
        boolean none = (is(lexemes, at - 3, "<>") || is(lexemes, at - 3, "!=")) && is(lexemes, at - 2, "all");
        return any || none
                ? new Membership(lexemes.get(at - 3).start(), end, any ? " IN (" : " NOT IN (", cast, "")
                : null;
    }

    private static boolean is(List<Lexeme> lexemes, int index, String text) {
        return index >= 0 && index < lexemes.size() && lexemes.get(index).is(text);
    }
}
