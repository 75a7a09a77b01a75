package io.tidewater.server.postgres.session;

import io.tidewater.core.TidewaterException;
import io.tidewater.server.auth.ViewIds;
import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import io.tidewater.server.service.Services;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.table.PlainView;
import io.tidewater.spi.table.TableDefinition;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the tables that a statement may read, by the words of its text. */
record NamedTables(Services services, PostgresSession session) {
    List<TableDefinition> in(String sql) {
        return tablesWith(namesIn(sql));
    }

    /** The tables whose earlier rows the statement must follow: those that it reads, and the target of one that may become an edit. */
    Set<Long> idsToAwait(String sql) {
        return tablesWith(withSources(namesToAwait(sql))).stream()
                .map(TableDefinition::id)
                .collect(Collectors.toSet());
    }

    static Set<String> namesToAwait(String sql) {
        List<Lexeme> lexemes = Lexer.all(sql);
        boolean mayBeEdit = !lexemes.isEmpty()
                && (lexemes.getFirst().is("copy")
                        || (lexemes.getFirst().is("insert")
                                && lexemes.stream().anyMatch(word -> word.is("select") || word.is("from"))));
        return mayBeEdit ? namesOf(lexemes.stream()) : namesWrittenIn(lexemes);
    }

    /** In lower case, at least the names that the statement reads: all that stand after its first FROM, all of an UPDATE, a REPLACE WHERE or a COPY TO, and those behind plain views. */
    private Set<String> namesIn(String sql) {
        return withSources(namesWrittenIn(Lexer.all(sql)));
    }

    private Set<String> withSources(Set<String> first) {
        Set<String> names = new HashSet<>(first);
        List<PlainView> views = services.cluster()
                .state()
                .liveTables()
                .flatMap(table -> table.definition().plainViews().stream())
                .toList();
        for (int known = 0; known < names.size(); ) {
            known = names.size();
            for (PlainView view : views) {
                if (names.contains(view.name().toLowerCase(Locale.ROOT))) {
                    names.addAll(view.sources());
                }
            }
        }
        return names;
    }

    private static Set<String> namesWrittenIn(List<Lexeme> lexemes) {
        boolean readsTarget = IntStream.range(1, lexemes.size())
                .anyMatch(index -> lexemes.getFirst().is("update")
                        || (lexemes.getFirst().is("copy") && lexemes.get(index).is("to"))
                        || (lexemes.get(index - 1).is("replace")
                                && lexemes.get(index).is("where")));
        return namesOf(lexemes.stream()
                .dropWhile(lexeme -> !readsTarget
                        && !lexeme.is("from")
                        && !lexeme.is("table")
                        && !lexeme.is("pivot")
                        && !lexeme.is("unpivot")));
    }

    private static Set<String> namesOf(Stream<Lexeme> lexemes) {
        return lexemes.filter(lexeme -> lexeme.isName() || lexeme.kind() == Lexeme.Kind.STRING)
                .map(lexeme -> lexeme.value().toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
    }

    private List<TableDefinition> tablesWith(Set<String> names) {
        return readable().stream().filter(table -> hasAny(table, names)).toList();
    }

    private static boolean hasAny(TableDefinition table, Set<String> names) {
        return names.contains(table.name().toLowerCase(Locale.ROOT))
                || table.plainViews().stream()
                        .anyMatch(view -> names.contains(view.name().toLowerCase(Locale.ROOT)))
                || table.views().stream()
                        .anyMatch(view -> names.contains(view.name().toLowerCase(Locale.ROOT)));
    }

    /** Works on the statement's tables. If some lie behind a view, a failure does not name them. */
    <T> T concealing(String sql, Function<List<TableDefinition>, T> work) {
        List<TableDefinition> named = in(sql);
        try {
            return work.apply(named);
        } catch (TidewaterException e) {
            throw named.stream().allMatch(this::isOpen)
                    ? e
                    : e.problem()
                            .withCode(e.code(), "The view's rows cannot be reached")
                            .toException();
        }
    }

    boolean isOpen(TableDefinition table) {
        return session.access().allows(Access.Right.READ, table);
    }

    /** Also those behind the views on which the caller has a right. */
    List<TableDefinition> readable() {
        Access access = session.access();
        List<TableDefinition> all = services.cluster()
                .state()
                .liveTables()
                .map(TablePlacement::definition)
                .toList();
        Set<String> granted = all.stream()
                .flatMap(table -> ViewIds.of(table).entrySet().stream())
                .filter(view -> access.allowsView(view.getValue()))
                .map(view -> view.getKey().toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
        Set<String> behind = granted.isEmpty() ? granted : withSources(granted);
        return all.stream()
                .filter(table -> access.allows(Access.Right.READ, table) || hasAny(table, behind))
                .toList();
    }
}
