package io.tidewater.sql.plan;

import io.tidewater.core.Build;
import io.tidewater.core.Deadline;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.sql.postgres.Translator;
import io.tidewater.sql.tree.Parser;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Brings statements and materialized views into DuckDB's dialect, by telling the {@link Translator} what they read. */
final class Dialects {
    private static final String INPUT = "view_rows";

    private record Catalog(
            Function<String, Optional<Translator.Table>> tables,
            Function<Query, Optional<SqlDialect>> views,
            Predicate<String> signed,
            boolean isDescribed,
            boolean isShown,
            boolean isStored,
            boolean copiesOperands,
            int featureLevel,
            Consumer<Query> binding)
            implements Translator.Catalog {
        @Override
        public Optional<Translator.Table> table(String name) {
            return tables.apply(name);
        }

        @Override
        public Optional<SqlDialect> dialectOfView(Query block) {
            return views.apply(block);
        }

        @Override
        public boolean isSigned(String name) {
            return signed.test(name);
        }

        @Override
        public void requireValid(Query query) {
            binding.accept(query);
        }
    }

    private final Engine engine;
    private final Parser parser;
    private final Translator translator;

    Dialects(Engine engine) {
        this.engine = engine;
        parser = new Parser(engine);
        translator = new Translator(engine);
    }

    /** {@code binding} throws DuckDB's error for a query on these sources. */
    Translator.Translation translate(
            ParsedSelect statement,
            Map<String, Source> sources,
            List<String> targets,
            boolean isDescribed,
            int featureLevel,
            Consumer<Query> binding,
            Deadline deadline) {
        Catalog catalog = new Catalog(
                name -> Optional.ofNullable(sources.get(name)).map(source -> tableOf(source, deadline)),
                statement::dialectOfView,
                name -> sources.containsKey(name) && sources.get(name).hidden().contains(Column.SIGN),
                isDescribed,
                true,
                false,
                false,
                featureLevel,
                binding);
        return translator.translate(statement.query(), statement.dialect(), catalog, targets, deadline);
    }

    /** A materialized view's SELECT, confined. */
    Query definition(TableDefinition table, ViewDefinition view, boolean copiesOperands, Deadline deadline) {
        SqlDialect dialect = SqlDialect.of(view.sql());
        if (dialect == SqlDialect.DUCKDB) {
            Query written = FunctionAllowlist.apply(parser.parseView(view.sql(), deadline), dialect);
            if (!IntervalCalls.in(written).arePossible(List.of())) {
                return written;
            }
        }
        Translator.Defined defined = defined(table, view, copiesOperands, deadline);
        return translator
                .translate(defined.query(), dialect, defined.catalog(), List.of(), deadline)
                .query();
    }

    private Translator.Table tableOf(Source source, Deadline deadline) {
        return switch (source) {
            case Source.Table table -> stored(table.fields());
            case Source.View view
            when SqlDialect.of(view.definition().sql()) == SqlDialect.POSTGRES ->
                defined(view.table(), view.definition(), false, deadline);
            default -> new Translator.Stored(source.columns(), Set.of());
        };
    }

    private Translator.Defined defined(
            TableDefinition table, ViewDefinition view, boolean copiesOperands, Deadline deadline) {
        Query written = FunctionAllowlist.apply(parser.parseView(view.sql(), deadline), SqlDialect.of(view.sql()));
        Relation.Table named = ViewCompiler.tableOf(written);
        Relation rows =
                Relation.Table.of(INPUT, named.alias().orNamed(named.name()).name());
        Translator.Stored stored = stored(table.schema(view.schemaVersion()).columns());
        Consumer<Query> binding = query -> {
            // DuckDB must not see a name that a user chose.
            if (query.blocks().count() == 1) {
                Binder binder = new Binder(engine, 0, List.of(), deadline);
                binder.declare(INPUT, stored.columns());
                binder.describe(query);
            }
        };
        boolean isStored = table.views().stream().anyMatch(known -> known.id() == view.id());
        return new Translator.Defined(
                written.withBody(((Select) written.body()).withFrom(rows)),
                new Catalog(
                        _ -> Optional.of(stored),
                        _ -> Optional.empty(),
                        _ -> false,
                        false,
                        false,
                        isStored,
                        copiesOperands,
                        Objects.requireNonNullElse(view.featureLevel(), Build.FIRST_LEVEL),
                        binding));
    }

    private static Translator.Stored stored(List<Column> fields) {
        return new Translator.Stored(
                Results.columnsOf(fields),
                fields.stream()
                        .filter(field -> !field.nullable())
                        .map(Column::name)
                        .collect(Collectors.toSet()),
                fields.stream()
                        .filter(field -> field.syntax() == Column.Syntax.JSONB)
                        .map(Column::name)
                        .collect(Collectors.toSet()));
    }
}
