package io.tidewater.sql.postgres;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.sql.Untyped;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates expressions, the operands first. In DuckDB's dialect it finds their types, and changes only {@link Intervals#corrected}. */
final class Expressions {
    private static final Pattern TAKES_LIST = Pattern.compile("unnest|len|(list|array)_.*");

    private static final Pattern FITS_DECIMAL = Pattern.compile("-?(?:[._]?\\d){1,38}\\.?");

    private final Terms terms;
    private final SelectTranslator blocks;
    private final boolean rewrites;
    private final Conversions conversions;
    private final CallRules calls;
    private final OperationRules operations;

    /** Each block's keys as translated. A block has no entry while what precedes its groups is translated. */
    private final IdentityHashMap<Namespace, Set<Expr>> translatedKeys = new IdentityHashMap<>();

    private final IdentityHashMap<Namespace, GroupKeys> groupKeys = new IdentityHashMap<>();
    private final Set<Expr> subscripted = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<Expr> wholeKeys = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<Expr> choosers = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<Expr> filters = Collections.newSetFromMap(new IdentityHashMap<>());

    Expressions(Terms terms, SelectTranslator blocks, SqlDialect dialect) {
        this.terms = terms;
        this.blocks = blocks;
        rewrites = dialect == SqlDialect.POSTGRES;
        conversions = new Conversions(terms);
        calls = new CallRules(terms);
        operations = new OperationRules(terms);
    }

    /** A whole item of a SELECT. */
    Term item(Expr expr, Namespace names) {
        if (rewrites && Exprs.isCall(expr, "regexp_matches")) {
            throw SqlErrors.notAsInPostgres("regexp_matches", "use ~, or substring(text FROM pattern)");
        }
        if (rewrites && terms.mayHaveJsonb() && expr instanceof Expr.Name) {
            requireNoJsonbIn(expr, names);
        }
        return translate(expr, names);
    }

    /** A key that is only a name may mean a label. No other name does, if there is a column for it. */
    void noteLabels(Query query, Select select, Namespace names) {
        select.items().forEach(item -> names.addLabel(item.name()));
        query.orderBy().forEach(key -> wholeKeys.add(key.value()));
        wholeKeys.addAll(select.groupBy().keys());
        wholeKeys.addAll(Objects.requireNonNullElse(select.distinctOn(), List.of()));
    }

    /** A column by its table and name, if it is written as a field of its row, or if a label would hide it. */
    private Expr qualified(Expr expr, Namespace names) {
        if (Exprs.isOperation(expr, Operator.FIELD)
                && expr.children().getFirst() instanceof Expr.Name(List<String> row)
                && row.size() == 1
                && expr.children().getLast() instanceof Expr.Literal field
                && names.lookUp(row).get().isEmpty()) {
            return Expr.Name.of(row.getFirst(), field.text());
        }
        if (!(expr instanceof Expr.Name(List<String> path)) || path.size() > 1 || wholeKeys.contains(expr)) {
            return expr;
        }
        Namespace.Column column = names.behindLabel(path.getFirst()).orElse(null);
        if (column == null) {
            return expr;
        }
        if (column.relation().isEmpty()
                || !names.columnsOfNearest(column.relation()).contains(column)) {
            terms.refuse("A label with the name of this outer column", "rename " + Identifiers.quote(column.name()));
            return expr;
        }
        return Expr.Name.of(column.relation(), column.name());
    }

    Term translate(Expr written, Namespace names) {
        Expr expr = rewrites ? qualified(RespelledCalls.of(written), names) : written;
        if (rewrites) {
            noteWholeRows(expr, names);
            requireNoRowOfJsonb(expr, names);
            Optional<Term> whole = new BareNames(terms)
                    .nullTest(expr, names)
                    .or(() -> new SingleDraws(terms, this::translate).translate(expr, names));
            if (whole.isPresent()) {
                return whole.get();
            }
        }
        return switch (expr) {
            case Expr.Name name -> {
                if (rewrites) {
                    names.requireOneMeaning(name.path());
                }
                if (rewrites
                        && names.inFrom(name.path())
                                        .map(merged -> merged.value().expr())
                                        .orElse(null)
                                instanceof Expr.Cast cast) {
                    // It is merged by USING, and DuckDB gives it one side's type.
                    yield terms.cast(column(name, names), cast.type());
                }
                Term column = column(name, names)
                        .spelledBy(() -> digitColumn(name, names, Term::isPadded))
                        .scaledBy(() -> digitColumn(name, names, Term::hasMixedScales));
                yield rewrites ? new BareNames(terms).translate(name, column, names) : column;
            }
            case Expr.Positional(int index) ->
                reference(
                        expr,
                        () -> names.from().stream()
                                .filter(column -> !column.isHidden())
                                .skip(index - 1L)
                                .findFirst()
                                .map(Namespace.Column::value));
            case Expr.Literal literal -> literal(literal);
            case Expr.Parameter parameter -> terms.parameter(parameter);
            case Expr.Call call
            when rewrites
                    && call.name().equals(BareNames.UNQUOTED)
                    && call.children().size() == 1
                    && call.argument(0) instanceof Expr.Name name -> {
                new BareNames(terms).requireNoColumn(name, names);
                yield translate(name, names);
            }
            case Expr.Star _ ->
                Term.of(expr.mapChildren(child -> translate(child, names).expr()), Term.NO_TYPE);
            case Expr.Subquery subquery -> {
                Term term = subquery(subquery, names);
                if (rewrites && isGroupKey(expr, names)) {
                    noteTranslatedKey(term, names);
                }
                yield term;
            }
            default -> {
                if (rewrites && !filters.contains(expr) && isGroupKey(expr, names)) {
                    yield groupKey(expr, names);
                }
                yield compound(rewrites ? regrouped(expr, names) : expr, names, rewrites);
            }
        };
    }

    /** It has one spelling wherever it stands, and what is computed from it holds that very expression. */
    private Term groupKey(Expr key, Namespace names) {
        // In a copy, no part counts as a condition that chooses rows.
        Term term = beforeGroups(
                names, () -> compound(regrouped(key.rewrite(UnaryOperator.identity()), names), names, true));
        noteTranslatedKey(term, names);
        term.checking(null);
        return term.digits() != null ? term.withoutDigits() : term.losingScaleIf(() -> true);
    }

    private void noteTranslatedKey(Term key, Namespace names) {
        Set<Expr> keys = translatedKeys.get(names);
        if (keys != null) {
            keys.add(key.expr());
        }
    }

    /** Translates what is computed for each row, as a WHERE or a key is. No key's value is there yet. */
    <T> T beforeGroups(Namespace names, Supplier<T> translation) {
        Set<Expr> keys = translatedKeys.remove(names);
        try {
            return translation.get();
        } finally {
            if (keys != null) {
                translatedKeys.put(names, keys);
            }
        }
    }

    /** DuckDB's parser takes all that follows {@code ->} for the key. PostgreSQL reads {@code doc -> 'a' ->> 'b'} from the left. */
    private Expr regrouped(Expr expr, Namespace names) {
        if (!Exprs.isOperation(expr, Operator.ARROW)) {
            return expr;
        }
        Expr key = expr.children().getLast();
        if (Exprs.isCall(key, "||")) {
            terms.refuse("|| after ->", "use ->> or json_extract_path");
        }
        // The tree has no parentheses. But JSON is never a key, so there the statement had them.
        return Exprs.isCall(key, "->>")
                        && !Set.of(TypeKind.JSON, TypeKind.JSONB)
                                .contains(translate(key.children().getFirst(), names)
                                        .kind())
                ? Expr.Call.of(
                        "->>",
                        new Expr.Operation(
                                Operator.ARROW,
                                List.of(
                                        expr.children().getFirst(),
                                        key.children().getFirst())),
                        key.children().getLast())
                : expr;
    }

    private boolean isGroupKey(Expr expr, Namespace names) {
        return groupKeys.getOrDefault(names, GroupKeys.NONE).has(expr);
    }

    /** Equal numbers may have different digits, so a column that makes groups has none. */
    private Optional<Term> digitColumn(Expr.Name name, Namespace names, Predicate<Term> lacksScale) {
        return names.inFrom(name.path())
                .filter(column -> column.value().origin() != null && lacksScale.test(column.value()))
                .filter(_ -> !groupKeys.getOrDefault(names, GroupKeys.NONE).read(name))
                .flatMap(column ->
                        Optional.ofNullable(column.value().origin()).map(origin -> origin.digitsIn(column.relation())));
    }

    /** Whatever looks at a whole row, other than to count it or to test it for null, would go by its JSON's spelling. */
    private void requireNoRowOfJsonb(Expr use, Namespace names) {
        boolean looks = !(use instanceof Expr.Call call && call.name().equals("count") && !call.distinct())
                && !Exprs.isOperation(use, Operator.IS_NULL)
                && !Exprs.isOperation(use, Operator.IS_NOT_NULL);
        if (terms.mayHaveJsonb() && looks) {
            use.children().forEach(child -> requireNoJsonbIn(child, names));
        }
    }

    /** Does nothing unless the expression is a whole row. */
    void requireNoJsonbIn(Expr row, Namespace names) {
        List<Namespace.Column> fields = switch (row) {
            case Expr.Name name -> BareNames.fieldsOf(name, names);
            case Expr.Star star -> star.relation().isEmpty() ? names.from() : names.columnsOfNearest(star.relation());
            default -> List.of();
        };
        new JsonbRules(terms).requireNone("A whole row", fields.stream().map(Namespace.Column::value));
    }

    private static void noteWholeRows(Expr expr, Namespace names) {
        DigitColumns.forbidBeside(
                switch (expr) {
                    case Expr.Name(List<String> path) -> names.columnsOf(path.getLast());
                    case Expr.Star star -> star.relation().isEmpty() ? names.from() : names.columnsOf(star.relation());
                    case Expr.Positional _ -> names.from();
                    default -> List.of();
                });
    }

    /** What a block computes from a group key must start from that key's DECIMAL, and not from its {@link Term#digits}. */
    void noteGroupKeys(Query query, Select select, Namespace names) {
        GroupKeys keys = new GroupKeys(select);
        if (rewrites) {
            keys.requireVisibleIn(query, terms);
        }
        groupKeys.put(names, keys);
        if (!terms.copiesOperands()) {
            translatedKeys.put(names, new HashSet<>());
        }
    }

    /** In a WHERE, and in what its ANDs and ORs join, a null counts as false. */
    void noteFilter(Expr condition) {
        filters.add(condition);
        if (isJunction(condition)) {
            condition.children().forEach(this::noteFilter);
        }
    }

    /** Notes a condition that chooses rows. See {@link LazyConditions}. */
    void noteChooser(@Nullable Expr condition) {
        if (condition != null && isJunction(condition)) {
            choosers.add(condition);
            condition.children().forEach(this::noteChooser);
        }
    }

    private static boolean isJunction(Expr expr) {
        return Exprs.isOperation(expr, Operator.AND) || Exprs.isOperation(expr, Operator.OR);
    }

    /** Whether a sort key is sure to have no nulls. */
    boolean isNeverNull(Term key, Namespace names) {
        return key.traits().isNeverNull()
                || (key.expr() instanceof Expr.Name(List<String> path)
                        && names.from().stream()
                                .filter(column -> column.isNamed(path.getLast())
                                        && (path.size() == 1 || (path.size() == 2 && column.isOf(path.getFirst()))))
                                .findFirst()
                                .filter(column -> column.value().traits().isNeverNull())
                                .isPresent());
    }

    private Term column(Expr.Name name, Namespace names) {
        List<String> path = name.path();
        Supplier<Optional<Term>> column = names.lookUp(path);
        if (path.size() == 1) {
            return reference(name, () -> column.get().or(() -> wholeRow(name, names)));
        }
        Term struct = column(new Expr.Name(path.subList(0, path.size() - 1)), names);
        return reference(
                name,
                () -> column.get()
                        .or(() -> Optional.of(
                                terms.fill("struct_extract($1, $2)", struct, terms.string(path.getLast())))));
    }

    private static Optional<Term> wholeRow(Expr.Name name, Namespace names) {
        String fields = names.from().stream()
                .filter(column -> column.isOf(name.path().getFirst()) && !column.isHidden())
                .map(column ->
                        Identifiers.quote(column.name()) + " " + column.value().sqlType())
                .collect(Collectors.joining(", "));
        return fields.isEmpty() ? Optional.empty() : Optional.of(Term.of(name, "STRUCT(%s)".formatted(fields)));
    }

    private static Term reference(Expr expr, Supplier<Optional<Term>> target) {
        return new Term(
                        expr,
                        Term.Traits.VALUE,
                        () -> target.get().map(Term::sqlType).orElse(""),
                        () -> target.get()
                                .map(found -> found.referredToAs(expr, true).kind())
                                .orElse(TypeKind.INVALID))
                .paddedIf(() -> target.get().filter(Term::isPadded).isPresent())
                .mixedIf(() -> target.get().filter(Term::hasMixedScales).isPresent())
                .openIf(() -> target.get().filter(Term::hasOpenScale).isPresent())
                .ofDurations(() -> target.get().map(Term::durations).orElse(0));
    }

    /** An exponent makes a DOUBLE in DuckDB. It stays one where the digits would soon overflow a DECIMAL. */
    private Term literal(Expr.Literal literal) {
        if (rewrites && (literal.kind() == Expr.Literal.Kind.HEX || literal.kind() == Expr.Literal.Kind.BIT)) {
            terms.refuse("A string of bits", "use an integer or bytea");
        }
        Term plain = terms.literal(literal);
        boolean isNumber = literal.kind() == Expr.Literal.Kind.NUMERIC || literal.kind() == Expr.Literal.Kind.INTEGER;
        if (!rewrites || !isNumber || FITS_DECIMAL.matcher(literal.text()).matches()) {
            return plain;
        }
        BigDecimal number = new BigDecimal(literal.text().replace("_", ""));
        return number.scale() <= 18 && number.precision() - number.scale() <= 18
                ? terms.exact(number)
                : new Numerics(terms).ofLiteral(plain, number);
    }

    private Term subquery(Expr.Subquery subquery, Namespace names) {
        SelectTranslator.Block block = blocks.translate(subquery.query(), names);
        List<Term> values = subquery.children().stream()
                .map(child -> translate(child, names))
                .toList();
        Query query = block.query();
        if (rewrites && !values.isEmpty()) {
            new JsonbRules(terms)
                    .requireNone(
                            "A comparison with a subquery",
                            Stream.of(block)
                                    .flatMap(own -> own.columns().list().stream())
                                    .map(Namespace.Column::value));
            new JsonbRules(terms).requireNone("A comparison with a subquery", values.stream());
        }
        if (rewrites
                && values.size() == 1
                && subquery.query().body() instanceof Select select
                && Exprs.isCall(select.items().getFirst().value(), "any_element")
                && select.items().getFirst().value().children().getFirst() instanceof Expr.Parameter(int number)
                && values.getFirst().kind().compareTo(TypeKind.ARRAY) < 0) {
            terms.expect(number, Terms.typeOf(values.getFirst()) + "[]");
        }
        if (rewrites
                && values.size() == 1
                && !values.getFirst().fields().isEmpty()
                && subquery.comparison() != Operator.EQUAL) {
            terms.refuse("This comparison of a row with a subquery", "use EXISTS");
        }
        if (rewrites
                && values.size() == 1
                && (values.getFirst().kind().isNumber() || values.getFirst().kind() == TypeKind.UNKNOWN)
                && block.columns().list().size() == 1) {
            Term listed = block.columns().list().getFirst().value().referredToAs(new Expr.Positional(1), true);
            List<Term> sides = conversions.withCommonScale(conversions.comparable(List.of(values.getFirst(), listed)));
            values = List.of(sides.getFirst());
            if (!sides.getLast().equals(listed)) {
                Relation rows = new Relation.Derived(query, Relation.Alias.of("listed"));
                query = Query.of(Select.of(List.of(Item.of(sides.getLast().expr())), rows, null));
            }
        }
        if (rewrites && values.size() == 1 && !values.getFirst().fields().isEmpty()) {
            values = List.of(comparableRow(values.getFirst(), block.columns().list()));
        }
        Expr translated = withChildren(subquery.withQuery(query), values);
        return subquery.form() == Expr.Subquery.Form.SCALAR
                ? reference(
                        translated,
                        () -> block.columns().list().stream().findFirst().map(Namespace.Column::value))
                : Term.of(translated, "BOOLEAN");
    }

    /** Where a REAL meets an exact number, both become DOUBLEs once the row's field is one. */
    private Term comparableRow(Term row, List<Namespace.Column> listed) {
        List<Term> fields = new ArrayList<>(row.fields());
        for (int index = 0; index < Math.min(fields.size(), listed.size()); index++) {
            if (Conversions.areRealAndExact(fields.get(index), listed.get(index).value())) {
                fields.set(index, terms.cast(fields.get(index), "DOUBLE"));
            }
        }
        return terms.over(Expr.Call.of("row", fields.stream().map(Term::expr).toArray(Expr[]::new)), fields);
    }

    /** See {@link Untyped#ARRAY_MARK}. */
    private static boolean isTestOfArray(Expr expr) {
        return (Exprs.isOperation(expr, Operator.IN) || Exprs.isOperation(expr, Operator.NOT_IN))
                && expr.children().size() > 2
                && Exprs.isOperation(expr.children().getLast(), Operator.CASE)
                && expr.children()
                        .getLast()
                        .children()
                        .getFirst()
                        .contains(Expr.Literal.of(Untyped.ARRAY_MARK)::equals);
    }

    private Term compound(Expr written, Namespace names, boolean isRewritten) {
        boolean isOfArray = isRewritten && isTestOfArray(written);
        Expr expr = isOfArray
                ? new Expr.Operation(
                        ((Expr.Operation) written).operator(),
                        written.children().subList(0, written.children().size() - 1))
                : written;
        List<Term> operands = new ArrayList<>();
        if (Exprs.isOperation(expr, Operator.ELEMENT)) {
            subscripted.add(expr.children().getFirst());
        }
        boolean takesList = expr instanceof Expr.Call call
                && TAKES_LIST.matcher(call.name()).matches();
        Expr rebuilt = expr.mapChildren(child -> {
            if (isLambda(child)) {
                return lambda(corrected(child, expr, names), names, operands);
            }
            // There generate_series can only be DuckDB's, which makes a list.
            operands.add(
                    takesList && Exprs.isCall(child, "generate_series")
                            ? compound(child, names, false)
                            : translate(child, names));
            return operands.getLast().expr();
        });
        if (isOfArray && operands.getFirst().kind() == TypeKind.FLOAT4) {
            operands.set(0, terms.cast(operands.getFirst(), "DOUBLE"));
        }
        Optional<Term> ofJsonb = isRewritten
                ? new JsonbRules(terms).translate(rebuilt, operands, given -> rule(withChildren(rebuilt, given), given))
                : Optional.empty();
        if (ofJsonb.isPresent()) {
            return ofJsonb.get();
        }
        if (isRewritten && Exprs.isOperation(expr, Operator.IN) && filters.contains(written)) {
            return operations.among(Operator.IN, operands, true);
        }
        if (isRewritten && isJunction(expr)) {
            boolean choosesRows = filters.contains(expr) || choosers.contains(expr);
            Set<Expr> keys = translatedKeys.getOrDefault(names, Set.of());
            return new LazyConditions(terms, node -> !keys.isEmpty() && keys.contains(node))
                    .junction(((Expr.Operation) expr).operator(), operands, choosesRows);
        }
        if (expr.children().stream().anyMatch(Expressions::isLambda)) {
            return terms.over(rebuilt, operands);
        }
        if (Intervals.mayBeWrong(expr) && BoundColumns.expands(expr) && mayGiveIntervals(rebuilt, names)) {
            Expr listed = new BoundColumns(terms).withNamesForLambdas(expr, names.from());
            return listed.equals(expr)
                    ? new Intervals(terms).correctedWhereInterval(rebuilt, operands)
                    : translate(listed, names);
        }
        if (!isRewritten) {
            return new Intervals(terms).corrected(rebuilt, operands).orElseGet(() -> terms.over(rebuilt, operands));
        }
        Optional<Term> corrected =
                Intervals.isOnlyDuckDbs(expr) ? new Intervals(terms).corrected(rebuilt, operands) : Optional.empty();
        if (corrected.isPresent()) {
            return corrected.get();
        }
        boolean isLastSubscript = Exprs.isOperation(expr, Operator.SLICE)
                || (Exprs.isOperation(expr, Operator.ELEMENT) && !subscripted.contains(expr));
        if (isLastSubscript && operands.getFirst().sqlType().endsWith("][]")) {
            terms.refuse("A part of an array of several dimensions", "give a subscript for each");
        }
        try {
            return rule(rebuilt, operands);
        } catch (TidewaterException e) {
            if (terms.mayRefuse() || e.code() != ErrorCode.INVALID_SQL) {
                throw e;
            }
            return terms.over(rebuilt, operands);
        }
    }

    private Term rule(Expr expr, List<Term> operands) {
        return switch (expr) {
            case Expr.Cast cast
            when !cast.orNull() -> {
                Term value = conversions.cast(
                        new WholeCasts(terms).beforeCast(operands.getFirst(), cast.type()), cast.type());
                if (cast.value() instanceof Expr.Parameter(int number) && number > 0) {
                    terms.expect(number, value.kind() == TypeKind.INT4 ? cast.type() : Terms.typeOf(value));
                }
                yield value;
            }
            // So an INSERT converts its VALUES.
            case Expr.Cast cast -> {
                if (cast.value() instanceof Expr.Parameter(int number) && number > 0) {
                    terms.expect(number, "TEXT");
                }
                Term value = conversions.beforeStoring(operands.getFirst(), cast.type());
                yield terms.over(new Expr.Cast(value.expr(), cast.type(), true), List.of(value));
            }
            case Expr.Call call ->
                Signatures.apply(
                        call,
                        operands,
                        terms,
                        typed -> new FloatChecks(terms)
                                .translate(
                                        call,
                                        typed,
                                        given -> calls.translate((Expr.Call) withChildren(call, given), given)));
            case Expr.Window window ->
                Signatures.apply(
                        window.call(),
                        WindowFrames.withTypedBounds(window, operands, terms),
                        terms,
                        typed -> calls.translate((Expr.Window) withChildren(window, typed), typed));
            case Expr.Operation operation -> operations.translate(operation.operator(), operands);
            case Expr.Collate _, Expr.Let _ -> terms.over(expr, operands);
            case Expr.Name _, Expr.Positional _, Expr.Literal _, Expr.Parameter _, Expr.Star _, Expr.Subquery _ ->
                throw new IllegalStateException("It has no operands: " + expr);
        };
    }

    private static Expr withChildren(Expr expr, List<Term> children) {
        Iterator<Term> next = children.iterator();
        return expr.mapChildren(_ -> next.next().expr());
    }

    /** For an expression with COLUMNS, which does not bind alone if it names a parameter or another relation. */
    private boolean mayGiveIntervals(Expr expr, Namespace names) {
        List<Namespace.Column> found = new BoundColumns(terms).of(Item.of(expr), names.from());
        return (found.isEmpty() ? names.from() : found)
                .stream()
                        .anyMatch(column ->
                                column.value().sqlType().matches(found.isEmpty() ? "(INTERVAL|TIME).*" : "INTERVAL"));
    }

    /** The lambda with {@link Intervals#corrected} calls. It runs over the first argument of {@code call}. */
    private Expr corrected(Expr lambda, Expr call, Namespace names) {
        if (!lambda.contains(Intervals::mayBeWrong)) {
            return lambda;
        }
        Expr head = lambda.children().getFirst();
        String element = translate(call.children().getFirst(), names).sqlType().replaceFirst("\\[\\d*]$", "");
        int elementCount = call instanceof Expr.Call named && named.name().endsWith("reduce") ? 2 : 1;
        List<Namespace.Column> parameters = new ArrayList<>();
        head.nodes(Expr.Name.class)
                .forEach(name -> parameters.add(Namespace.Column.of(
                        name.path().getFirst(), parameters.size() < elementCount ? element : "BIGINT")));
        Term body = new Expressions(terms, blocks, SqlDialect.DUCKDB)
                .translate(lambda.children().getLast(), new Namespace(Namespace.Columns.of(parameters), names));
        return Operator.LAMBDA.of(head, body.expr());
    }

    /** PostgreSQL has no lambdas, so one keeps DuckDB's meaning. The columns that it names are operands of its function. */
    private Expr lambda(Expr lambda, Namespace names, List<Term> operands) {
        List<String> own = lambda.nodes()
                .filter(Expressions::isLambda)
                .flatMap(inner -> inner.children().getFirst().nodes(Expr.Name.class))
                .map(name -> name.path().getFirst())
                .toList();
        lambda.nodes()
                .filter(node -> node instanceof Expr.Parameter
                        || (node instanceof Expr.Name(List<String> path) && !own.contains(path.getFirst())))
                .forEach(node -> operands.add(translate(node, names)));
        return lambda;
    }

    private static boolean isLambda(Expr expr) {
        return Exprs.isOperation(expr, Operator.LAMBDA);
    }
}
