package io.tidewater.sql.postgres;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.sql.postgres.Namespace.Column;
import io.tidewater.sql.postgres.Namespace.Presence;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Lists the columns of a join, in which USING and NATURAL merge a column of each side into one. */
record JoinColumns(Terms terms, SqlDialect dialect) {
    /** The types to which a merged column is cast if either side has them. A whole number is shown in any wider type without a cast. */
    private static final List<TypeKind> WIDER = List.of(TypeKind.FLOAT8, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

    /** A column of USING comes first in PostgreSQL, and where its left side does in DuckDB. Both sides can still be named with their tables. */
    List<Column> of(Relation.Join join, List<Column> ofLeft, List<Column> ofRight) {
        List<Column> left = withPresence(join, ofLeft, Relation.Join.Type.RIGHT);
        List<Column> right = withPresence(join, ofRight, Relation.Join.Type.LEFT);
        boolean isInner = join.type() == Relation.Join.Type.INNER && join.match() != Relation.Join.Match.POSITIONAL;
        List<Column> columns = new ArrayList<>();
        List<Column> shared = new ArrayList<>();
        List<Column> rest = new ArrayList<>(right);
        for (Column column : left) {
            Optional<Column> twin = rest.stream()
                    .filter(other -> !column.isHidden() && !other.isHidden() && other.isNamed(column.name()))
                    .filter(_ -> join.match() == Relation.Join.Match.NATURAL
                            || join.using().stream().anyMatch(column::isNamed))
                    .findFirst();
            twin.ifPresent(other -> {
                if (dialect == SqlDialect.POSTGRES
                        && Stream.concat(left.stream(), right.stream())
                                .anyMatch(any -> Identifiers.same(any.label(), column.label())
                                        && !any.label().equals(column.label())
                                        && (any.isRenamed() || join.match() == Relation.Join.Match.NATURAL))) {
                    throw ColumnLabels.differOnlyInCase(column.label());
                }
                if (dialect == SqlDialect.POSTGRES && Conversions.areRealAndExact(column.value(), other.value())) {
                    terms.refuse("USING of a real and an exact number", "use ON");
                }
                if (dialect == SqlDialect.POSTGRES) {
                    new JsonbRules(terms).requireNone("USING", Stream.of(column.value(), other.value()));
                }
                rest.set(rest.indexOf(other), other.hidden());
                Term merged = switch (join.type()) {
                    case FULL -> {
                        List<Term> sides = List.of(column.value(), other.value());
                        if (dialect == SqlDialect.POSTGRES
                                && !new Conversions(terms)
                                        .withCommonScale(sides)
                                        .equals(sides)) {
                            throw SqlErrors.notAsInPostgres("FULL JOIN USING wide decimals of two scales", "use ON");
                        }
                        yield terms.anyOf(sides);
                    }
                    case RIGHT -> other.value();
                    default -> column.value();
                };
                TypeKind widest = Collections.max(
                        List.of(column.value().kind(), other.value().kind()));
                if (dialect == SqlDialect.POSTGRES && merged.kind() != widest && WIDER.contains(widest)) {
                    merged = terms.cast(merged, widest.sqlType());
                }
                shared.add(new Column(column.name(), terms.asNumberOf(merged, List.of(column.value(), other.value()))));
                columns.add(shared.getLast());
            });
            columns.add(twin.isPresent() ? column.hidden() : column);
        }
        columns.addAll(rest);
        if (dialect == SqlDialect.POSTGRES) {
            List<String> using = join.using().stream().map(Identifiers::fold).toList();
            columns.sort(Comparator.comparingInt(
                    column -> shared.contains(column) ? using.indexOf(Identifiers.fold(column.name())) : using.size()));
        }
        columns.replaceAll(column -> new Column(
                column.relation(),
                column.name(),
                column.label(),
                column.value().referredToAs(column.value().expr(), !isInner),
                column.isHidden(),
                column.presence()));
        return columns;
    }

    /** {@code outer} is the type of join, besides FULL, in which this side may have no row. */
    private static List<Column> withPresence(Relation.Join join, List<Column> side, Relation.Join.Type outer) {
        if (join.type() != outer && join.type() != Relation.Join.Type.FULL) {
            return side;
        }
        return side.stream()
                .map(column -> {
                    boolean tells = column.presence() == Presence.UNLESS_NULL
                            || column.value().traits().isNeverNull()
                            || (join.type() == outer && isEquated(column, join));
                    return new Column(
                            column.relation(),
                            column.name(),
                            column.label(),
                            column.value(),
                            column.isHidden(),
                            tells ? Presence.UNLESS_NULL : Presence.UNKNOWN);
                })
                .toList();
    }

    private static boolean isEquated(Column column, Relation.Join join) {
        return (!column.isHidden() && join.using().stream().anyMatch(column::isNamed))
                || Exprs.conjuncts(join.on()).stream()
                        .filter(condition -> Exprs.isOperation(condition, Operator.EQUAL))
                        .flatMap(condition -> condition.children().stream())
                        .anyMatch(side -> side.equals(Expr.Name.of(column.relation(), column.name()))
                                || (!column.isHidden() && side.equals(Expr.Name.of(column.name()))));
    }
}
