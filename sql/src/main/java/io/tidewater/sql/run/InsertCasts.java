package io.tidewater.sql.run;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.sql.plan.AmbiguousZones;
import io.tidewater.sql.plan.ScaledText;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Operator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The casts that bring an INSERT's values to their columns' types, where DuckDB's own would change them. */
final class InsertCasts {
    private InsertCasts() {}

    /** NULL if the value has none of this type. */
    static Expr plain(Expr value, ColumnType type) {
        return new Expr.Cast(value, type.toString(), true);
    }

    /** Text stays as it is, and any other value is spelled as JSON. It comes as TEXT, to be checked, since DuckDB's JSON allows NaN. */
    static Expr json(Expr value) {
        return Expr.Cast.of(new Expr.Cast(value, Column.Syntax.JSON.name(), true), "TEXT");
    }

    /** A DECIMAL with places takes the digits that print a float, as in a write. DuckDB would multiply the float, and so add noise to it. */
    static Expr byDigits(Expr value, ColumnType type) {
        if (type.kind() == ColumnType.Kind.TIMESTAMPTZ && value instanceof Expr.Positional) {
            return plain(AmbiguousZones.refusedIn(value), type);
        }
        // A result's column is converted outside the plan, and so without its guards.
        Expr checked = type.kind() == ColumnType.Kind.DECIMAL && value instanceof Expr.Positional
                ? ScaledText.plainInResult(value)
                : value;
        if (type.kind() != ColumnType.Kind.DECIMAL
                || type.scale() == 0
                || value instanceof Expr.Parameter
                || (value instanceof Expr.Literal(Expr.Literal.Kind kind, String text)
                        && (kind == Expr.Literal.Kind.STRING || !text.matches("[-\\d._]+[eE].*")))) {
            return plain(checked, type);
        }
        return Operator.CASE.of(
                Operator.IN.of(Expr.Call.of("typeof", value), Expr.Literal.of("DOUBLE"), Expr.Literal.of("FLOAT")),
                plain(Expr.Cast.of(value, "TEXT"), type),
                plain(checked, type));
    }

    /** A parameter that is a whole value names its type, if that decides how it is spelled or rounded. */
    static Expr typed(Expr value, ColumnType target, List<@Nullable Object> parameters) {
        if (!(value instanceof Expr.Parameter(int number)) || number < 1 || number > parameters.size()) {
            return value;
        }
        ColumnType own = switch (parameters.get(number - 1)) {
            case Double _ -> ColumnType.DOUBLE;
            case Float _ -> ColumnType.REAL;
            case byte[] _ -> ColumnType.BLOB;
            case null, default -> target;
        };
        return own.equals(target) ? value : Expr.Cast.of(value, own.toString());
    }
}
