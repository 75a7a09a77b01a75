package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.scan.engine.Engine;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.MetType;
import io.tidewater.spi.sql.Untyped;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.plan.Barriers;
import io.tidewater.sql.plan.ParsedSelect;
import io.tidewater.sql.plan.Planner;
import io.tidewater.sql.plan.Source;
import io.tidewater.sql.plan.ViewCompiler;
import io.tidewater.sql.run.NameResolver.Entry;
import io.tidewater.sql.statement.CommandParser;
import io.tidewater.sql.statement.ParsedCommand.ObjectKind;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Finds what a SELECT's names mean for its caller, and what columns it gives. It reads no rows. Any thread may call. */
final class SelectBinder {
    private static final String BEHIND_A_VIEW = "A name behind a view";

    private final QueryReaders readers;
    private final NameResolver names;
    private final ViewCompiler views;
    private final SystemTables systemTables;
    private final Planner planner;

    SelectBinder(
            QueryReaders readers, NameResolver names, ViewCompiler views, SystemTables systemTables, Planner planner) {
        this.readers = readers;
        this.names = names;
        this.views = views;
        this.systemTables = systemTables;
        this.planner = planner;
    }

    /** Under the tables' current schemas. */
    Engine.Description describe(ParsedSelect written, Access access, Deadline deadline) {
        return describe(written, table -> table.schema().version(), null, access, deadline);
    }

    /** Likewise, but with the signs that the request asks for. */
    Engine.Description describeSource(ParsedSelect written, QueryRequest request, Access access, Deadline deadline) {
        return describe(written, table -> table.schema().version(), request, access, deadline);
    }

    /** Under the schemas of the request's cut. */
    Engine.Description describe(ParsedSelect written, QueryRequest request, Access access, Deadline deadline) {
        return describe(written, table -> schemaVersionAt(table, request, deadline), request, access, deadline);
    }

    private Engine.Description describe(
            ParsedSelect written,
            ToIntFunction<TableDefinition> schemaVersion,
            @Nullable QueryRequest request,
            Access access,
            Deadline deadline) {
        ParsedSelect statement = expandViews(written, request, access, deadline);
        Map<String, Entry> entries = lookUp(statement, access, deadline);
        return planner.describe(
                statement, signed(sources(statement, entries, schemaVersion, deadline), request), deadline);
    }

    Optional<List<MetType>> findTypes(
            Selects.Typed source, QueryRequest request, List<Untyped> untyped, Access access, Deadline deadline) {
        ParsedSelect statement = expandViews(source.statement(), request, access, deadline);
        Map<String, Source> sources = sources(
                statement,
                lookUp(statement, access, deadline),
                table -> schemaVersionAt(table, request, deadline),
                deadline);
        return planner.findTypes(
                statement, signed(sources, request), request.params(), untyped, source.types(), deadline);
    }

    private int schemaVersionAt(TableDefinition table, QueryRequest request, Deadline deadline) {
        int current = table.schema().version();
        if (request.at().isEmpty()) {
            return current;
        }
        // A write's token names no schema, so its cut must be chosen.
        return request.at().stream()
                .flatMap(token -> token.cuts().stream())
                .filter(cut -> cut.tableId() == table.id())
                .map(Cut::schemaVersion)
                .max(Integer::compare)
                .filter(version -> version <= current
                        && request.at().stream().allMatch(token -> token.marks().isEmpty()))
                .orElseGet(() -> deadline.await(
                                readers.cuts().get().choose(table.id(), request.after(), request.at(), false, deadline))
                        .cut()
                        .schemaVersion());
    }

    /** The caller's own rights count for all that a view reads, unless it is sealed. */
    ParsedSelect expandViews(ParsedSelect statement, @Nullable QueryRequest request, Access access, Deadline deadline) {
        // A view that is replaced meanwhile must have one text throughout the statement.
        Map<String, Optional<Entry>> found = new HashMap<>();
        Map<String, ParsedSelect.View> sealed = new HashMap<>();
        return statement.expand((path, isWithinSealed) -> {
            Entry entry = SystemTables.isNamedBy(path)
                    ? null
                    : found.computeIfAbsent(Identifiers.fold(CommandParser.tableName(path)), names::findKnown)
                            .orElse(null);
            if (entry != null && !isWithinSealed && names.isSealed(entry, access)) {
                access.requireMeaning(entry.name(), entry.id());
                return Optional.of(sealed.computeIfAbsent(entry.name(), _ -> seal(entry, request, access, deadline)));
            }
            if (entry != null && isWithinSealed) {
                access.requireMeaning(entry.name(), entry.id(), BEHIND_A_VIEW);
            }
            return Optional.ofNullable(entry)
                    .filter(view -> view.kind() == ObjectKind.PLAIN_VIEW)
                    .map(view -> isWithinSealed ? view : names.admit(view, access, Access.Right.READ))
                    .map(view -> new ParsedSelect.View(
                            planner.parseView(view.plainView().sql(), deadline), false));
        });
    }

    /** Every statement that names the view passes here, whether it is described or run. */
    private ParsedSelect.View seal(Entry view, @Nullable QueryRequest request, Access access, Deadline deadline) {
        ParsedSelect rows = planner.parseView(Barriers.around(view.name()), deadline);
        if (request != null) {
            SealedViews.requirePresent(request, access);
        }
        try {
            // Once it is known to be sound at the cut, whatever does not bind is the reader's own.
            ParsedSelect alone = planner.parse(Barriers.around(view.name()), 0, deadline);
            if (request == null) {
                describe(alone, Access.ALL, deadline);
            } else {
                describe(alone, request, Access.ALL, deadline);
            }
        } catch (TidewaterException e) {
            throw SealedViews.concealed(e);
        }
        return new ParsedSelect.View(rows, true);
    }

    Map<String, Entry> lookUp(ParsedSelect statement, Access access, Deadline deadline) {
        Map<String, Entry> entries = new LinkedHashMap<>();
        statement.references().forEach((reference, path) -> {
            if (!SystemTables.isNamedBy(path)) {
                String name = CommandParser.tableName(path);
                if (!statement.sealedReferences().contains(reference)) {
                    entries.put(reference, names.require(name, access, Access.Right.READ, deadline));
                } else {
                    Entry entry = names.findKnown(name)
                            .orElseThrow(() -> SealedViews.concealed(names.notFound(name, access)));
                    access.requireMeaning(name, entry.id(), BEHIND_A_VIEW);
                    entries.put(reference, entry);
                }
            }
        });
        return entries;
    }

    /** Gives a hidden {@code _sign} to those of the sources whose changes the request reads. */
    Map<String, Source> signed(Map<String, Source> sources, @Nullable QueryRequest request) {
        if (request != null && request.changes()) {
            sources.replaceAll((_, source) -> switch (source) {
                case Source.Table table
                when SinceCuts.readsChanges(request, table.definition()) -> {
                    requireNoSign(table.definition().name(), table.columns());
                    yield new Source.Table(table.definition(), table.fields(), true);
                }
                case Source.View view
                when SinceCuts.readsChanges(request, view.table()) -> {
                    requireNoSign(view.definition().name(), view.columns());
                    yield view.changes(!request.since().isEmpty());
                }
                default -> source;
            });
        }
        return sources;
    }

    private static void requireNoSign(String name, List<ResultColumn> columns) {
        if (columns.stream().anyMatch(column -> Identifiers.same(column.name(), Column.SIGN.name()))) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    "%s has a column named _sign, so its changes cannot be read".formatted(name));
        }
    }

    Map<String, Source> sources(
            ParsedSelect statement,
            Map<String, Entry> entries,
            ToIntFunction<TableDefinition> schemaVersion,
            Deadline deadline) {
        Map<String, Source> sources = new HashMap<>();
        statement.references().forEach((reference, path) -> {
            Entry entry = entries.get(reference);
            if (entry == null) {
                sources.put(reference, systemTables.source(path.getLast()));
            } else if (entry.kind() == ObjectKind.VIEW) {
                sources.put(
                        reference,
                        new Source.View(
                                entry.table(), entry.view(), views.compile(entry.table(), entry.view(), deadline)));
            } else {
                int version =
                        schemaVersion.applyAsInt(entry.require(ObjectKind.TABLE).table());
                TableDefinition table = names.withSchema(entry.table(), version, deadline);
                sources.put(
                        reference, new Source.Table(table, table.schema(version).columns()));
            }
        });
        return sources;
    }
}
