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

/** Finds the tables that a statement may read, by the words of its text. */
record NamedTables(Services services, PostgresSession session) {
    List<TableDefinition> in(String sql) {
        return tablesWith(namesIn(sql));
    }

    Set<Long> idsIn(String sql) {
        return in(sql).stream().map(TableDefinition::id).collect(Collectors.toSet());
    }

    /** In lower case, at least the names that the statement reads: all that stand after its first FROM, all of an UPDATE or REPLACE WHERE, and those behind plain views. */
    private Set<String> namesIn(String sql) {
        return withSources(namesWrittenIn(sql));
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

    private static Set<String> namesWrittenIn(String sql) {
        List<Lexeme> lexemes = Lexer.all(sql);
        boolean readsTarget = IntStream.range(1, lexemes.size())
                .anyMatch(index -> lexemes.getFirst().is("update")
                        || (lexemes.get(index - 1).is("replace")
                                && lexemes.get(index).is("where")));
        return lexemes.stream()
                .dropWhile(lexeme -> !readsTarget
                        && !lexeme.is("from")
                        && !lexeme.is("table")
                        && !lexeme.is("pivot")
                        && !lexeme.is("unpivot"))
                .filter(lexeme -> lexeme.isName() || lexeme.kind() == Lexeme.Kind.STRING)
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
