package io.tidewater.sql.postgres;

import static io.tidewater.core.schema.Column.PARTITION;
import static io.tidewater.core.schema.Column.POSITION;
import static io.tidewater.core.schema.Column.SIGN;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.sql.postgres.Namespace.Column;
import io.tidewater.sql.postgres.Namespace.Columns;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Order;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Walks a statement's blocks and relations, and gives each expression the columns that it can see. */
final class SelectTranslator {
    /** @param items the values of a SELECT's items, if it is one */
    record Block(Query query, Columns columns, List<Term> items) {
        Block(Query query, Columns columns) {
            this(query, columns, List.of());
        }
    }

    record From(Relation relation, Columns columns) {}

    private final List<Column> hidden = Stream.of(PARTITION, POSITION)
            .map(field -> Column.of(field.name(), field.type().toString()).hidden())
            .toList();

    private final Column sign = Column.of(SIGN.name(), SIGN.type().toString()).hidden();

    private final Terms terms;
    private final Translator.Catalog catalog;
    private final SqlDialect dialect;
    private final Expressions expressions;
    private final SetOperationTranslator setOperations;
    private final Recursions recursions;
    private final DigitColumns digitColumns;

    /** No two of a confined statement have one name. */
    private final Map<String, Columns> ctes;

    SelectTranslator(Terms terms, Translator.Catalog catalog, SqlDialect dialect, DigitColumns digitColumns) {
        this(terms, catalog, dialect, digitColumns, new HashMap<>());
    }

    private SelectTranslator(
            Terms terms,
            Translator.Catalog catalog,
            SqlDialect dialect,
            DigitColumns digitColumns,
            Map<String, Columns> ctes) {
        this.ctes = ctes;
        recursions = new Recursions(terms);
        this.terms = terms;
        this.digitColumns = digitColumns;
        this.catalog = catalog;
        this.dialect = dialect;
        expressions = new Expressions(terms, this, dialect);
        setOperations = new SetOperationTranslator(terms, dialect, expressions);
    }

    Block translate(Query query, @Nullable Namespace outer) {
        return catalog.dialectOfView(query)
                .map(own ->
                        new SelectTranslator(terms.ofStoredView(), catalog, own, digitColumns, ctes).block(query, null))
                .orElseGet(() -> block(query, outer));
    }

    private Block block(Query query, @Nullable Namespace outer) {
        List<Query.Cte> translated =
                query.ctes().stream().map(cte -> cte(cte, outer)).toList();
        Block block = switch (query.body()) {
            case Select select -> select(query, select, outer);
            case Query.SetOperation operation ->
                setOperations.translate(
                        query,
                        operation,
                        operation.parts().stream()
                                .map(part -> translate(part, outer))
                                .toList(),
                        outer);
        };
        return new Block(block.query().withCtes(translated), block.columns(), block.items());
    }

    /** The query, ready for its columns to be cast to these types. */
    Query beforeStoring(Block block, List<String> targets) {
        List<Column> columns = dialect == SqlDialect.DUCKDB || targets.isEmpty()
                ? List.of()
                : block.columns().list();
        if (columns.isEmpty() || columns.size() != targets.size()) {
            return block.query();
        }
        // A jsonb keeps its spelling in a column of that type, which takes any other value as text.
        List<String> types = IntStream.range(0, targets.size())
                .mapToObj(index -> TypeKind.of(targets.get(index)) == TypeKind.JSONB
                                && columns.get(index).value().kind() != TypeKind.JSONB
                        ? "TEXT"
                        : targets.get(index))
                .toList();
        boolean hasStars = block.items().stream().anyMatch(item -> hasStar(item.expr()));
        Query source = hasStars ? block.query() : ShownNumerics.of(block.query(), block.items(), terms, types);
        List<Item> items = new ArrayList<>();
        for (Column column : columns) {
            Term value = column.value().referredToAs(new Expr.Positional(items.size() + 1), true);
            if (!hasStars
                    && source.body() instanceof Select select
                    && ShownNumerics.isText(select.items().get(items.size()))) {
                value = new Numerics(terms)
                        .of(terms.fill("union_extract($1, 'pg_numeric')", value).withType("TEXT"));
            }
            items.add(Item.of(new Conversions(terms)
                    .beforeStoring(value, types.get(items.size()))
                    .expr()));
        }
        return items.stream().allMatch(item -> item.value() instanceof Expr.Positional)
                ? block.query()
                : Query.of(Select.of(items, new Relation.Derived(source, Relation.Alias.of("inserted")), null));
    }

    private Query.Cte cte(Query.Cte cte, @Nullable Namespace outer) {
        Relation.Alias alias = new Relation.Alias("", cte.columns(), "");
        Block block;
        if (cte.recursive() && cte.query().body() instanceof Query.SetOperation union) {
            List<Query.Cte> inner =
                    cte.query().ctes().stream().map(own -> cte(own, outer)).toList();
            Function<Columns, Block> step = carried -> {
                ctes.put(cte.name(), named(carried, alias));
                return translate(union.parts().getLast(), outer);
            };
            Block start = translate(union.parts().getFirst(), outer);
            List<Block> parts = dialect == SqlDialect.POSTGRES
                    ? recursions.settle(start, step)
                    : List.of(start, step.apply(start.columns()));
            Query both =
                    setOperations.translate(cte.query(), union, parts, outer).query();
            block = new Block(both.withCtes(inner), Recursions.carried(parts.getFirst()));
        } else {
            block = translate(cte.query(), outer);
        }
        Columns columns = ofSubquery(block, alias);
        ctes.put(cte.name(), columns);
        return new Query.Cte(
                cte.name(),
                listed(columns, alias),
                withDigits(cte.query(), block, columns),
                cte.recursive(),
                cte.materialization());
    }

    private Columns ofSubquery(Block block, Relation.Alias alias) {
        Columns columns = named(block.columns(), alias);
        return dialect == SqlDialect.POSTGRES ? Columns.of(ColumnLabels.apart(columns.list())) : columns;
    }

    private Query withDigits(Query written, Block block, Columns columns) {
        return dialect == SqlDialect.POSTGRES ? digitColumns.attach(written, block, columns.list()) : block.query();
    }

    private List<String> listed(Columns columns, Relation.Alias alias) {
        return dialect == SqlDialect.POSTGRES ? ColumnLabels.listed(columns.list(), alias.columns()) : alias.columns();
    }

    private Block select(Query query, Select written, @Nullable Namespace outer) {
        From from = relation(written.from(), outer);
        Namespace names = new Namespace(from.columns(), outer);
        Select select = dialect == SqlDialect.POSTGRES ? withNamesAsMeant(query, written, names) : written;
        expressions.noteLabels(query, select, names);
        expressions.noteGroupKeys(query, select, names);
        Exprs.conjuncts(select.where()).forEach(expressions::noteFilter);
        Stream.of(select.where(), select.having(), select.qualify()).forEach(expressions::noteChooser);
        List<Item> items = new ArrayList<>();
        List<Term> values = new ArrayList<>();
        for (Item item : select.items()) {
            Term value = expressions.item(item.value(), names);
            values.add(value);
            items.add(new Item(value.expr(), nameOf(item, value.expr(), names)));
            if (!item.name().isEmpty()) {
                names.addAlias(item.name(), value);
            }
        }
        UnaryOperator<Expr> translate =
                expr -> expressions.translate(expr, names).expr();
        Expr condition = select.where();
        Expr where = condition == null ? null : expressions.beforeGroups(names, () -> translate.apply(condition));
        Select translated = select.withItems(List.of())
                .withFrom(new Relation.None())
                .withWhere(null)
                .mapExpressions(translate)
                .withWhere(where)
                .withItems(items)
                .withFrom(from.relation());
        List<Order> keys = (dialect == SqlDialect.POSTGRES
                        ? Order.map(query.orderBy(), key -> ColumnLabels.withCollatedColumn(key, select, names))
                        : query.orderBy())
                .stream().map(key -> sortKey(key, select, values, names)).toList();
        if (dialect == SqlDialect.POSTGRES && terms.mayHaveJsonb()) {
            new JsonbRules(terms)
                    .requireNone(
                            "A group, a sort or DISTINCT",
                            comparedValues(query, select, outputs(translated, values, names), names));
        }
        return new Block(
                new Query(List.of(), translated, keys, query.limit().map(translate)),
                new Columns(() -> outputs(translated, values, names)),
                values);
    }

    /** What a block sorts, groups or tells apart by. */
    private Stream<Term> comparedValues(Query query, Select select, List<Column> outputs, Namespace names) {
        List<Expr> keys = new ArrayList<>(select.groupBy().keys());
        query.orderBy().forEach(key -> keys.add(key.value()));
        keys.addAll(Objects.requireNonNullElse(select.distinctOn(), List.of()));
        keys.forEach(key -> expressions.requireNoJsonbIn(key, names));
        if (List.of().equals(select.distinctOn())
                || select.groupBy().all()
                || keys.stream().anyMatch(SelectTranslator::hasStar)) {
            return outputs.stream().map(Column::value);
        }
        return keys.stream().flatMap(key -> {
            OptionalInt place = Exprs.ordinal(key, outputs.size());
            Stream<Term> labelled = outputs.stream()
                    .filter(column -> key instanceof Expr.Name(List<String> path)
                            && path.size() == 1
                            && column.isNamed(path.getFirst()))
                    .map(Column::value);
            return place.isPresent()
                    ? Stream.of(outputs.get(place.getAsInt()).value())
                    : Stream.concat(labelled, Stream.of(expressions.translate(key, names)));
        });
    }

    /** An item keeps the name that it would have had as it was written. */
    private String nameOf(Item item, Expr translated, Namespace names) {
        if (item.value() instanceof Expr.Name && !(translated instanceof Expr.Name)) {
            return item.columnName();
        }
        if (dialect == SqlDialect.POSTGRES || !item.name().isEmpty() || translated.equals(item.value())) {
            return item.name();
        }
        return new BoundColumns(terms).labelOf(item.value(), names.from());
    }

    private Select withNamesAsMeant(Query query, Select written, Namespace names) {
        Select select = ColumnLabels.withStarsLabelled(
                withMergedColumnsFirst(written, names), star -> columnsOfStar(star, names));
        new BareNames(terms).requireNoFunctionAsRow(select, names);
        ColumnLabels.requireKeysAreMeant(query.orderBy(), select, names.from());
        return ColumnLabels.withColumnsInHaving(ColumnLabels.withGroupsByLabel(select, names.from()), names, terms);
    }

    /** None for anything but a plain star. */
    private List<Column> columnsOfStar(Expr item, Namespace names) {
        return item instanceof Expr.Star star && isPlainStar(star)
                ? names.from().stream()
                        .filter(column -> star.relation().isEmpty()
                                ? !column.isHidden()
                                : column.isOf(star.relation())
                                        && hidden.stream().noneMatch(own -> own.isNamed(column.name()))
                                        && !(column.isHidden() && column.isNamed(SIGN.name())))
                        .filter(column -> star.exclude().stream()
                                .noneMatch(name -> column.isNamed(name.path().getLast())))
                        .toList()
                : List.of();
    }

    /** Spells out a star over a join with USING, whose columns DuckDB lists in another order. */
    private static Select withMergedColumnsFirst(Select select, Namespace names) {
        Item star = Item.of(Expr.Star.ALL);
        if (!select.items().contains(star)
                || select.from()
                        .nodes(Relation.Join.class)
                        .noneMatch(join -> join.match() == Relation.Join.Match.NATURAL
                                || !join.using().isEmpty())) {
            return select;
        }
        List<Item> columns = names.from().stream()
                .filter(column -> !column.isHidden())
                .map(Column::asItem)
                .toList();
        if (Set.copyOf(columns).size() < columns.size()) {
            throw SqlErrors.notAsInPostgres("A star over USING and two columns of one name", "name the columns");
        }
        return select.withItems(select.items().stream()
                .flatMap(item -> item.equals(star) ? columns.stream() : Stream.of(item))
                .toList());
    }

    /** Short reads find the latest rows only if nulls come last. That is the same order where the key has none. */
    private Order sortKey(Order key, Select select, List<Term> values, Namespace names) {
        if (dialect == SqlDialect.DUCKDB) {
            return new Order(expressions.translate(key.value(), names).expr(), key.descending(), key.nullsFirst());
        }
        List<Item> items = select.items();
        boolean hasStars = items.stream().anyMatch(item -> hasStar(item.value()));
        OptionalInt ordinal = Exprs.ordinal(key.value(), items.size());
        int place = ordinal.orElse(-1);
        for (int index = 0; index < items.size() && place < 0; index++) {
            boolean isSame = key.value() instanceof Expr.Name(List<String> path)
                    ? path.size() == 1 && Identifiers.same(items.get(index).name(), path.getFirst())
                    : key.value().equals(items.get(index).value()) && !(key.value() instanceof Expr.Literal);
            place = isSame ? index : -1;
        }
        Term own = expressions.translate(key.value(), names);
        Term value = place < 0 ? own : values.get(place);
        Expr written = place < 0 ? key.value() : items.get(place).value();
        boolean hasNoNulls = key.nullsFirst()
                && select.groupBy().isPlain()
                && !(hasStars && ordinal.isPresent())
                && items.stream().allMatch(item -> !hasStar(item.value()) || isPlainStar(item.value()))
                && (expressions.isNeverNull(value, names) || isCompared(written, select.where()));
        Term sorted = own.digits() != null && select.distinctOn() == null ? new Numerics(terms).sortKey(own) : own;
        // By its number, a key cannot be taken for a label that is named after one of its columns.
        boolean isNumbered =
                place >= 0 && !hasStars && !(key.value() instanceof Expr.Name) && select.distinctOn() == null;
        return new Order(
                isNumbered ? Expr.Literal.of(place + 1L) : sorted.expr(),
                key.descending(),
                key.nullsFirst() && !hasNoNulls);
    }

    private static boolean isCompared(Expr column, @Nullable Expr where) {
        return column instanceof Expr.Name
                && Exprs.conjuncts(where).stream()
                        .anyMatch(
                                condition -> condition instanceof Expr.Operation(Operator operator, List<Expr> operands)
                                        && (operator.isComparison() || operator == Operator.IS_NOT_NULL)
                                        && operands.getFirst().equals(column));
    }

    private List<Column> outputs(Select select, List<Term> values, Namespace names) {
        List<Column> columns = new ArrayList<>();
        for (int index = 0; index < values.size(); index++) {
            Item item = select.items().get(index);
            if (isPlainStar(item.value())) {
                columns.addAll(columnsOfStar(item.value(), names));
            } else if (hasStar(item.value())) {
                columns.addAll(new BoundColumns(terms).of(item, names.from()));
            } else {
                columns.add(new Column(item.columnName(), values.get(index)));
            }
        }
        if (!select.groupBy().isPlain()) {
            columns.replaceAll(column -> new Column(
                    column.name(), column.value().referredToAs(column.value().expr(), true)));
        }
        return columns;
    }

    private static boolean isPlainStar(Expr expr) {
        return expr instanceof Expr.Star star
                && !star.columns()
                && star.replace().isEmpty()
                && star.rename().isEmpty();
    }

    static boolean hasStar(Expr expr) {
        return expr instanceof Expr.Star || expr.children().stream().anyMatch(SelectTranslator::hasStar);
    }

    private From relation(Relation relation, @Nullable Namespace outer) {
        Namespace outside = new Namespace(Columns.NONE, outer);
        return switch (relation) {
            case Relation.None _ -> new From(relation, Columns.NONE);
            case Relation.Table table -> {
                // Rows arrive in any order, so a seed would not repeat a sample.
                if (dialect == SqlDialect.POSTGRES
                        && table.alias().sample().matches("(system|bernoulli).*REPEATABLE.*")) {
                    terms.refuse("TABLESAMPLE with REPEATABLE", "filter by a hash of the key");
                }
                yield new From(table, named(columnsOf(table.name()), table.alias()));
            }
            case Relation.Derived(Query query, Relation.Alias alias) -> {
                Block block = translate(query, outer);
                Columns columns = ofSubquery(block, alias);
                Relation.Alias apart = new Relation.Alias(alias.name(), listed(columns, alias), alias.sample());
                yield new From(new Relation.Derived(withDigits(query, block, columns), apart), columns);
            }
            case Relation.Values values -> values(values, outside);
            case Relation.TableFunction function -> function(function, outside);
            case Relation.Join join -> join(join, outer);
            case Relation.Pivot pivot -> {
                From source = relation(pivot.source(), outer);
                DigitColumns.forbidBeside(source.columns().list());
                Namespace names = new Namespace(source.columns(), outer);
                From own = new PivotTranslator(terms, expressions, names).translate(pivot, source.relation());
                yield new From(
                        own.relation(),
                        named(own.columns(), Relation.Alias.of(pivot.alias().name())));
            }
        };
    }

    private Columns columnsOf(String name) {
        Columns own = unsignedColumnsOf(name);
        return catalog.isSigned(name)
                ? new Columns(() ->
                        Stream.concat(own.list().stream(), Stream.of(sign)).toList())
                : own;
    }

    private Columns unsignedColumnsOf(String name) {
        Columns cte = ctes.get(name);
        return cte != null
                ? cte
                : new Columns(() -> switch (catalog.table(name).orElse(null)) {
                    case null -> List.of();
                    case Translator.Defined(Query query, Translator.Catalog own) ->
                        new SelectTranslator(terms.ofStoredView(), own, SqlDialect.POSTGRES, new DigitColumns())
                                .translate(query, null)
                                .columns()
                                .list();
                    case Translator.Stored stored ->
                        Stream.concat(
                                        stored.columns().stream().map(field -> {
                                            Term value = Column.of(field.name(), field.sqlType())
                                                    .value();
                                            if (stored.jsonb().contains(field.name())) {
                                                value = value.withKind(TypeKind.JSONB);
                                            }
                                            return new Column(
                                                    field.name(),
                                                    stored.notNull().contains(field.name())
                                                            ? value.neverNull()
                                                            : value);
                                        }),
                                        hidden.stream())
                                .toList();
                });
    }

    private From values(Relation.Values values, Namespace names) {
        List<List<Term>> rows = values.rows().stream()
                .<List<Term>>map(row -> new ArrayList<>(row.stream()
                        .map(value -> expressions.translate(value, names))
                        .toList()))
                .toList();
        int width = rows.stream().mapToInt(List::size).min().orElse(0);
        IntStream.range(0, dialect == SqlDialect.POSTGRES && rows.size() > 1 ? width : 0)
                .forEach(index -> {
                    Iterator<Term> scaled = new Conversions(terms)
                            .inOneColumn(
                                    rows.stream().map(row -> row.get(index)).toList())
                            .iterator();
                    rows.forEach(row -> row.set(index, scaled.next()));
                });
        Columns columns = new Columns(() -> IntStream.range(0, width)
                .mapToObj(index -> {
                    List<Term> all = rows.stream().map(row -> row.get(index)).toList();
                    return new Column(
                            "col" + index,
                            terms.anyOf(
                                    dialect == SqlDialect.POSTGRES
                                            ? all
                                            : new BoundColumns(terms).withConstantsAsOne(all)));
                })
                .toList());
        return new From(
                new Relation.Values(
                        rows.stream()
                                .map(row -> row.stream().map(Term::expr).toList())
                                .toList(),
                        values.alias()),
                named(columns, values.alias()));
    }

    private From function(Relation.TableFunction function, Namespace names) {
        List<Term> written = function.call().arguments().stream()
                .map(argument -> expressions.translate(argument.value(), names))
                .toList();
        List<Term> given = dialect == SqlDialect.POSTGRES ? Signatures.typed(function.call(), written, terms) : written;
        String name = function.call().name();
        boolean isSeries = name.equals("generate_series") || name.equals("range");
        Term listed = dialect == SqlDialect.POSTGRES && name.equals("generate_series")
                ? new CallRules(terms).listedSeries(given).orElse(null)
                : null;
        List<Term> operands = dialect == SqlDialect.POSTGRES ? new CallRules(terms).ofRowSource(name, given) : given;
        Expr.Call call = listed == null ? CallRules.withOperands(function.call(), operands) : (Expr.Call) listed.expr();
        Relation.Alias alias = listed == null || !function.alias().columns().isEmpty()
                ? function.alias()
                : new Relation.Alias(
                        function.aliasName(), List.of(name), function.alias().sample());
        Columns columns = new Columns(() -> {
            List<Column> own = new ArrayList<>();
            if (listed != null) {
                own.add(new Column(name, listed));
            } else if (isSeries || name.equals("unnest")) {
                Term value = terms.over(isSeries ? Expr.Call.of("unnest", call) : call, operands);
                own.add(new Column(name, name.equals("generate_series") ? terms.asNumberOf(value, operands) : value));
            } else {
                Relation any = new Relation.TableFunction(
                        Expr.Call.of(name, Expr.Literal.of("{}")), false, Relation.Alias.of(""));
                own.addAll(new BoundColumns(terms).of(any));
            }
            if (function.withOrdinality()) {
                own.add(Column.of("ordinality", "BIGINT"));
            }
            return own;
        });
        return new From(
                new Relation.TableFunction(call, function.withOrdinality(), alias),
                named(columns, function.alias().orNamed(name)));
    }

    private From join(Relation.Join join, @Nullable Namespace outer) {
        From left = relation(join.left(), outer);
        From right = relation(join.right(), new Namespace(left.columns(), outer));
        Columns both = new Columns(() -> new JoinColumns(terms, dialect)
                .of(join, left.columns().list(), right.columns().list()));
        if (join.match() == Relation.Join.Match.NATURAL) {
            DigitColumns.forbidBeside(both.list());
        }
        if (join.type() == Relation.Join.Type.FULL) {
            // Listing them refuses a column that DuckDB would round.
            both.list();
        }
        Namespace names = new Namespace(both, outer);
        expressions.noteChooser(join.on());
        Expr on = Exprs.mapNullable(
                join.on(), condition -> expressions.translate(condition, names).expr());
        boolean onlyFilters = join.type() == Relation.Join.Type.SEMI || join.type() == Relation.Join.Type.ANTI;
        return new From(
                new Relation.Join(left.relation(), right.relation(), join.type(), join.match(), on, join.using()),
                onlyFilters ? left.columns() : both);
    }

    private Columns named(Columns columns, Relation.Alias alias) {
        return new Columns(() -> {
            List<Column> named = new ArrayList<>();
            for (Column column : columns.list()) {
                String name =
                        named.size() < alias.columns().size() ? alias.columns().get(named.size()) : column.name();
                boolean isHidden = hidden.contains(column) || column.equals(sign);
                Term value = column.value().referredToAs(Expr.Name.of(name), false);
                named.add(new Column(
                        alias.name(), name, name.equals(column.name()) ? column.label() : name, value, isHidden));
            }
            return named;
        });
    }
}
