package io.tidewater.sql.run;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.sql.plan.ParsedSelect;
import io.tidewater.sql.plan.ViewCompiler;
import io.tidewater.sql.plan.ViewPlan;
import io.tidewater.sql.run.NameResolver.Entry;
import io.tidewater.sql.statement.CreateStatements;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.statement.ParsedCommand.ObjectKind;
import io.tidewater.sql.statement.SqlTokenizer;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Parser;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import io.tidewater.sql.tree.SqlPrinter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Answers SHOW CREATE. */
final class ShowCreate {
    private static final String INPUT = "view_rows";
    private static final String COMMENT = "-- ";

    private final NameResolver names;
    private final Parser parser;
    private final ViewCompiler views;
    private final Selects selects;

    ShowCreate(NameResolver names, Parser parser, ViewCompiler views, Selects selects) {
        this.selects = selects;
        this.names = names;
        this.parser = parser;
        this.views = views;
    }

    String statement(ParsedCommand.ShowCreate show, RunningQuery query) {
        Entry entry = names.require(show.name(), query.access(), Access.Right.READ, query.deadline());
        // As in DROP, VIEW stands for either kind.
        if (show.kind() != ObjectKind.PLAIN_VIEW || entry.kind() != ObjectKind.VIEW) {
            entry.require(show.kind());
        }
        return statement(entry, query);
    }

    /** Of all that the caller may read the definition of, each after those that it names. A view that cannot be made again is a comment. */
    List<String> all(RunningQuery query) {
        Access access = query.access();
        Map<String, Entry> waiting = new LinkedHashMap<>();
        names.all(access).stream()
                .filter(entry -> access.allows(Access.Right.READ, entry.table())
                        && (entry.kind() != ObjectKind.PLAIN_VIEW || names.mayReadSources(entry, access)))
                .forEach(entry -> waiting.put(Identifiers.fold(entry.name()), entry));
        Map<String, String> statements = new LinkedHashMap<>();
        List.copyOf(waiting.keySet()).forEach(name -> addAfterSources(name, waiting, statements, query));
        return List.copyOf(statements.values());
    }

    private void addAfterSources(
            String name, Map<String, Entry> waiting, Map<String, String> statements, RunningQuery query) {
        Entry entry = waiting.remove(Identifiers.fold(name));
        if (entry != null) {
            List<String> sources = entry.kind() == ObjectKind.PLAIN_VIEW
                    ? entry.plainView().sources()
                    : List.of(entry.table().name());
            sources.forEach(source -> addAfterSources(source, waiting, statements, query));
            statements.put(
                    Identifiers.fold(name),
                    sources.stream()
                            .filter(source -> statements
                                    .getOrDefault(Identifiers.fold(source), "")
                                    .startsWith(COMMENT))
                            .findFirst()
                            .map(source -> leftOut(entry, "It reads " + source, query))
                            .orElseGet(() -> statementOrComment(entry, query)));
        }
    }

    private String statementOrComment(Entry entry, RunningQuery query) {
        try {
            if (entry.kind() == ObjectKind.PLAIN_VIEW) {
                ParsedSelect select = selects.parse(entry.plainView().sql(), 0, query.deadline());
                selects.binder().describe(select, query.access(), query.deadline());
            }
            return statement(entry, query);
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.INVALID_SQL && e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            return leftOut(entry, e.problem().message(), query);
        }
    }

    private static String leftOut(Entry view, String reason, RunningQuery query) {
        String select = view.kind() == ObjectKind.VIEW
                ? view.view().sql()
                : view.plainView().sql();
        return "Left out: %s. %s\n%s"
                .formatted(view.name(), reason, view(view, select, query))
                .lines()
                .map(line -> COMMENT + line)
                .collect(Collectors.joining("\n"));
    }

    private String statement(Entry entry, RunningQuery query) {
        TableDefinition table = entry.table();
        return switch (entry.kind()) {
            case TABLE -> CreateStatements.table(table);
            case INDEX ->
                CreateStatements.index(
                        table,
                        table.indexes().stream()
                                .filter(index -> index.name().equals(entry.name()))
                                .findFirst()
                                .orElseThrow());
            case VIEW -> view(entry, currentSelect(table, entry.view(), query.deadline()), query);
            case PLAIN_VIEW -> view(entry, entry.plainView().sql(), query);
        };
    }

    /** A SELECT names PostgreSQL's dialect itself, but not DuckDB's. */
    private static String view(Entry entry, String select, RunningQuery query) {
        boolean isForeign =
                SqlDialect.of(query.sql()) == SqlDialect.POSTGRES && SqlDialect.of(select) == SqlDialect.DUCKDB;
        return (isForeign ? "/* Run this after SET tidewater.dialect = 'duckdb' */\n" : "")
                + CreateStatements.view(entry.kind(), entry.name(), select);
    }

    /** A materialized view's stored text has the names that its table and columns had when it was made. */
    private String currentSelect(TableDefinition table, ViewDefinition view, Deadline deadline) {
        Query written = parser.parse(view.sql(), deadline);
        boolean isSameTable = Identifiers.same(ViewCompiler.tableOf(written).name(), table.name());
        if (isSameTable && view.schemaVersion() == table.schema().version()) {
            return view.sql();
        }
        ViewPlan plan = views.compile(table, view, deadline);
        Map<String, String> newNames = new HashMap<>();
        for (Column then : plan.tableColumns()) {
            table.schema()
                    .find(then.fieldId())
                    .filter(now -> !now.name().equals(then.name()))
                    .ifPresent(now -> newNames.put(Identifiers.fold(then.name()), now.name()));
        }
        String sql = isSameTable && newNames.isEmpty()
                ? view.sql()
                : SqlDialect.of(view.sql()).mark(SqlPrinter.print(renamed(written, table.name(), newNames, plan)));
        ViewDefinition again = view.withSql(sql, table.schema().version());
        try {
            if (areAlike(plan, views.compile(table, again, deadline), newNames)) {
                return sql;
            }
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.INVALID_SQL) {
                throw e;
            }
        }
        throw SqlErrors.invalid(
                "The SELECT of %s would mean something else with today's columns of %s; system.tables has it as it was written",
                view.name(), table.name());
    }

    /** The view's own columns keep their names. */
    private static Query renamed(Query written, String table, Map<String, String> newNames, ViewPlan plan) {
        Query query = written.mapExpressions(expr -> expr.rewrite(node -> {
            if (!(node instanceof Expr.Name name)) {
                return node;
            }
            List<String> path = new ArrayList<>(name.path());
            String last = path.removeLast();
            path.add(newNames.getOrDefault(Identifiers.fold(last), last));
            return path.equals(name.path()) ? node : Expr.Name.of(path.toArray(String[]::new));
        }));
        Select select = (Select) query.body();
        List<Item> items = IntStream.range(0, select.items().size())
                .mapToObj(at -> new Item(
                        select.items().get(at).value(), plan.columns().get(at).name()))
                .toList();
        Relation.Table from = ViewCompiler.tableOf(written);
        return query.withBody(select.withItems(items)
                .withFrom(Relation.Table.of(
                        table, from.alias().orNamed(from.name()).name())));
    }

    /** A name can also be an alias, or be matched by COLUMNS, so only the plans tell whether two texts mean the same. */
    private static boolean areAlike(ViewPlan old, ViewPlan again, Map<String, String> newNames) {
        return old.columns().equals(again.columns())
                && fieldIds(old).equals(fieldIds(again))
                && SqlTokenizer.differOnlyBy(old.partialSql(INPUT), again.partialSql(INPUT), newNames)
                && old.finalSql(INPUT).equals(again.finalSql(INPUT));
    }

    private static List<Integer> fieldIds(ViewPlan plan) {
        return plan.tableColumns().stream().map(Column::fieldId).toList();
    }
}
