package io.tidewater.sql.run;

import static io.tidewater.sql.run.Proposals.awaitChange;
import static io.tidewater.sql.run.Proposals.ofUnknownOutcome;
import static io.tidewater.sql.run.Proposals.propose;
import static io.tidewater.sql.run.Proposals.withoutEffect;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.engine.Engine;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.FormerNames;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.AuditLog;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.PlainView;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.spi.task.FailureTracker;
import io.tidewater.sql.plan.FunctionAllowlist;
import io.tidewater.sql.plan.ParsedSelect;
import io.tidewater.sql.plan.ViewCompiler;
import io.tidewater.sql.resolve.ResolveTools;
import io.tidewater.sql.run.NameResolver.Entry;
import io.tidewater.sql.statement.CommandParser;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.statement.ParsedCommand.ObjectKind;
import io.tidewater.sql.statement.SqlTokenizer;
import io.tidewater.sql.statement.TableDefinitions;
import io.tidewater.sql.tree.Parser;
import io.tidewater.sql.tree.SqlErrors;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Carries out CREATE, ALTER, DROP, DELETE and ERASE through the controller. */
final class Ddl {
    static final Setting<Long> UNDROP_TIME = Setting.millis(
            "catalog.undrop_time",
            "7d",
            "How long a table that is dropped through this node can be brought back; 0s erases it at once.");

    private static final long START_PATIENCE_MILLIS = 10_000;

    private final SecureRandom random = new SecureRandom();
    private final TableLocks turns = new TableLocks();
    private final Cluster cluster;
    private final Supplier<Cuts> cuts;
    private final Supplier<OptionalLong> clock;
    private final NameResolver names;
    private final Parser parser;
    private final ViewCompiler views;
    private final Selects selects;
    private final Proposals proposals;
    private final Deletes deletes;
    private final Erases erases;
    private final Edits edits;
    private final long undropMillis;

    Ddl(
            Cluster cluster,
            QueryReaders readers,
            NameResolver names,
            Parser parser,
            ViewCompiler views,
            Selects selects,
            QueryLog log,
            Engine engine,
            Settings settings) {
        this.deletes = new Deletes(selects, log, readers, cluster);
        this.erases = new Erases(deletes, selects, readers);
        this.edits = new Edits(cluster, readers.cuts(), names, deletes, new ResolveTools(engine, readers.catalog()));
        this.proposals = new Proposals(cluster, names);
        this.selects = selects;
        this.undropMillis = settings.get(UNDROP_TIME);
        this.cluster = cluster;
        this.cuts = readers.cuts();
        this.clock = () -> readers.catalog().nowMillis();
        this.names = names;
        this.parser = parser;
        this.views = views;
    }

    void run(ParsedCommand.Definition command, RunningQuery query) {
        audited(() -> proposals.runUntilJudged(() -> apply(command, query), query), query);
        try {
            Supplier<Stream<TableDefinitions.Move>> due = () -> movesAfter(command, query.access());
            if (due.get().findAny().isPresent()) {
                proposals.runUntilJudged(() -> movePlainViews(due, query), query);
            }
        } catch (TidewaterException e) {
            // The statement holds. The next one tries again, and no table is dropped before its views have moved.
            FailureTracker.report("Moving plain views to the tables that they read", e);
        }
    }

    private Stream<TableDefinitions.Move> movesAfter(ParsedCommand.Definition command, Access access) {
        PlainViewHomes homes = homes();
        return command instanceof ParsedCommand.AlterTable alter
                        && alter.change() instanceof ParsedCommand.RenameTable(String name)
                ? Stream.concat(
                        homes.moves(),
                        names.dropped(access)
                                .filter(dropped -> dropped.name().equalsIgnoreCase(name))
                                .flatMap(dropped -> homes.returns(
                                        dropped, former -> former.name().equalsIgnoreCase(name))))
                : homes.moves();
    }

    private void movePlainViews(Supplier<Stream<TableDefinitions.Move>> due, RunningQuery query) {
        boolean moved = true;
        while (moved) {
            moved = withoutEffect(() -> due.get().anyMatch(move -> tryMove(move, query)), query);
        }
    }

    /** False if the views find no room there, or their names are taken. */
    private boolean tryMove(TableDefinitions.Move move, RunningQuery query) {
        try {
            propose(() -> cluster.moveViews(move.from(), move.to(), query.deadline()), query);
        } catch (TidewaterException e) {
            if (e.code() == ErrorCode.TOO_LARGE || e.code() == ErrorCode.INVALID_SQL) {
                return false;
            }
            throw e;
        }
        names.refresh(query.deadline());
        return true;
    }

    private Stream<TableDefinitions.Move> returnsBeforePurge(TableDefinition table) {
        return homes().returnsBeforePurge(table, names.dropped(Access.ALL).toList());
    }

    private PlainViewHomes homes() {
        return new PlainViewHomes(names.all(Access.ALL));
    }

    /** Whether the command can take a producer and a sequence. */
    boolean isEdit(ParsedCommand command) {
        return edits.areOn()
                && (command instanceof ParsedCommand.Insert
                        || command instanceof ParsedCommand.Rewrite
                        || command instanceof ParsedCommand.CreateTableAs
                        || (command instanceof ParsedCommand.Delete delete && !delete.erases()));
    }

    Deletes deletes() {
        return deletes;
    }

    Edits edits() {
        return edits;
    }

    /** False if the table exists and that is allowed. */
    boolean mayCreate(ParsedCommand.CreateTable create, RunningQuery query) {
        query.access().require(Access.Right.ADMIN, create.name());
        boolean isFree = isFree(create.name(), create.ifNotExists(), ObjectKind.TABLE);
        if (isFree) {
            requireRightToName(query);
        }
        return isFree;
    }

    void runUntilJudged(Runnable change, RunningQuery query) {
        proposals.runUntilJudged(change, query);
    }

    Deletes.Done delete(ParsedCommand.Delete command, RunningQuery query) {
        List<Deletes.Done> done = new ArrayList<>();
        // Its condition can name whose rows go, and a log outlasts their ERASE.
        AuditLog.run(
                query.access(),
                command.tag() + " FROM " + command.table(),
                isEdit(command)
                        ? () -> done.add(edits.delete(command, query))
                        : () -> runInTurn(
                                command,
                                () -> done.add(
                                        command.erases() ? applyErase(command, query) : applyDelete(command, query)),
                                query));
        if (command.erases()) {
            fenceErasures(done.getLast().token().cuts().getFirst(), query);
        }
        return done.getLast();
    }

    private Deletes.Done applyErase(ParsedCommand.Delete command, RunningQuery query) {
        TableDefinition table = names.require(command.table(), query.access(), Access.Right.ERASE, query.deadline())
                .require(ObjectKind.TABLE)
                .table();
        return edits.betweenEdits(table, query, () -> erase(command, table, query));
    }

    private Deletes.Done erase(ParsedCommand.Delete command, TableDefinition table, RunningQuery query) {
        Erases.Prepared prepared = withoutEffect(() -> erases.prepare(command, table, query), query);
        AuditLog.run(
                query.access(),
                "erase %s rows of %s as its version %s"
                        .formatted(
                                prepared.done().rows(),
                                table.name(),
                                prepared.erasure().schemaVersion()),
                () -> prepared.commit(change -> replaceScanned(table, change, query)));
        return prepared.done();
    }

    /** A race that is lost to a revision for which the scan holds costs no new scan. */
    private void replaceScanned(TableDefinition scanned, UnaryOperator<TableDefinition> change, RunningQuery query) {
        proposals.runWhileOvertaken(() -> latestLike(scanned), latest -> replace(change.apply(latest), query), query);
    }

    /** The table's latest revision if a scan of this one holds for it, as when only earlier ERASEs have taken steps. Else this one. */
    private TableDefinition latestLike(TableDefinition scanned) {
        return cluster.state()
                .findLiveTable(scanned.id())
                .map(TablePlacement::definition)
                .filter(latest -> latest.schema().version() == scanned.schema().version()
                        && latest.floorCount() == scanned.floorCount()
                        && latest.name().equals(scanned.name()))
                .orElse(scanned);
    }

    /** Notes which writes come after the ERASE that made this cut. If that fails it still holds, and the rewrite begins by noting them. */
    private void fenceErasures(Cut erased, RunningQuery query) {
        try {
            Erasures.Fence fence = query.await(fenceAfter(erased.tableId(), erased.schemaVersion(), query.deadline()));
            proposals.runUntilJudged(
                    () -> {
                        TableDefinition table =
                                cluster.state().table(erased.tableId()).definition();
                        if (table.erasures().fence().schemaVersion() < fence.schemaVersion()) {
                            replace(
                                    table.withErasures(table.erasures().fencedBy(fence, cluster.featureLevel())),
                                    query);
                        }
                    },
                    query);
        } catch (TidewaterException e) {
            FailureTracker.report("Noting the positions at which an ERASE came in force", e);
        }
    }

    CompletableFuture<Erasures.Fence> fenceAfter(long tableId, int erasure, Deadline deadline) {
        return cuts.get()
                .choose(tableId, List.of(), List.of(), false, deadline)
                .thenApply(now -> new Erasures.Fence(
                        erasure, LongStream.of(now.cut().positions()).boxed().toList()));
    }

    /** As it is done below feature level 7. */
    private Deletes.Done applyDelete(ParsedCommand.Delete command, RunningQuery query) {
        TableDefinition table = names.require(command.table(), query.access(), Access.Right.DELETE, query.deadline())
                .require(ObjectKind.TABLE)
                .table();
        if (table.isEdited()) {
            return edits.delete(command, query);
        }
        Deletes.Prepared prepared = withoutEffect(() -> deletes.prepare(command, table, query), query);
        Deletion deletion = prepared.deletion();
        if (deletion != null) {
            AuditLog.run(
                    query.access(),
                    "delete %s rows of %s as its version %s"
                            .formatted(prepared.done().rows(), table.name(), deletion.schemaVersion()),
                    () -> replaceScanned(table, latest -> latest.withDeletion(deletion), query));
        }
        return prepared.done();
    }

    static void audited(Runnable change, RunningQuery query) {
        AuditLog.run(query.access(), SqlTokenizer.condense(query.sql(), AuditLog.MAX_CHARS), change);
    }

    /** Of statements that scan a table side by side, all but one would have to scan it again. */
    private void runInTurn(ParsedCommand.Delete command, Runnable change, RunningQuery query) {
        TableLocks.Turn turn = turns.join(command.table());
        try {
            withoutEffect(() -> query.await(turn.start()), query);
            proposals.runUntilJudged(change, query);
        } finally {
            turn.leave().run();
        }
    }

    /**
     * A new partition reads the catalog once before it serves, so until then an outage of the store would stop its writes. The
     * table exists whether or not they all start in time.
     */
    void awaitPartitions(TableDefinition table, RunningQuery query) {
        Deadline patience = query.deadline()
                .atMostMillis(Math.min(START_PATIENCE_MILLIS, query.deadline().remainingMillis() / 2));
        awaitChange(
                cuts.get()
                        .choose(table.id(), List.of(), List.of(), false, patience)
                        .handle((_, _) -> table),
                query);
    }

    private void apply(ParsedCommand.Definition command, RunningQuery query) {
        switch (command) {
            case ParsedCommand.CreateTable create -> {
                query.access().require(Access.Right.ADMIN, create.name());
                TableDefinition table = TableDefinitions.create(create, newId());
                if (mayCreate(create, query)) {
                    propose(() -> cluster.createTable(table, query.deadline()), query);
                    awaitPartitions(table, query);
                }
            }
            case ParsedCommand.CreateView create
            when create.kind() == ObjectKind.PLAIN_VIEW -> createPlainView(create, query);
            case ParsedCommand.CreateView create -> createView(create, query);
            case ParsedCommand.CreateIndex create -> {
                TableDefinition table = table(create.table(), query);
                if (isFree(create.name(), create.ifNotExists(), ObjectKind.INDEX)) {
                    replace(TableDefinitions.addIndex(table, create, newId()), query);
                }
            }
            case ParsedCommand.AlterTable alter -> alter(alter, query);
            case ParsedCommand.Drop drop -> {
                if (drop.kind() == ObjectKind.TABLE) {
                    find(drop.name(), drop.ifExists(), query)
                            .ifPresent(_ ->
                                    movePlainViews(
                                            () -> find(drop.name(), true, query)
                                                    .filter(entry -> entry.kind() == ObjectKind.TABLE)
                                                    .stream()
                                                    .flatMap(entry -> movesBefore(drop, entry.table())),
                                            query));
                }
                find(drop.name(), drop.ifExists(), query).ifPresent(entry -> drop(drop, entry, query));
            }
            case ParsedCommand.Undrop(String name) ->
                undrop(dropped(name, query).getFirst(), query);
            case ParsedCommand.Purge(String name) -> {
                movePlainViews(
                        () -> dropped(name, query).stream()
                                .filter(_ -> names.findKnown(name).isEmpty())
                                .flatMap(this::returnsBeforePurge),
                        query);
                purge(dropped(name, query), query);
            }
        }
    }

    private void createView(ParsedCommand.CreateView create, RunningQuery query) {
        String statement = SqlDialect.trimmed(query.sql());
        String tableName =
                CommandParser.tableName(ViewCompiler.tableOf(parser.parse(statement, create.start(), query.deadline()))
                        .path());
        TableDefinition table = table(tableName, query);
        if (isFree(create.name(), create.ifNotExists(), ObjectKind.VIEW)) {
            int level = cluster.featureLevel();
            ViewDefinition view = new ViewDefinition(
                    newId(),
                    create.name(),
                    statement.substring(create.start()).strip(),
                    table.schema().version(),
                    0,
                    level >= 6 ? level : null);
            views.compile(table, view, query.deadline());
            replace(TableDefinitions.addView(table, view), query);
        }
    }

    private void createPlainView(ParsedCommand.CreateView create, RunningQuery query) {
        String statement = SqlDialect.trimmed(query.sql());
        ParsedSelect select = selects.parse(statement, create.start(), query.deadline());
        List<String> sources = select.references().values().stream()
                .filter(path -> !SystemTables.isNamedBy(path))
                .map(path -> CommandParser.tableName(path).toLowerCase(Locale.ROOT))
                .distinct()
                .toList();
        if (sources.isEmpty() || select.parameterCount() > 0) {
            throw SqlErrors.invalid("A view must read one of your tables, and cannot have parameters");
        }
        TableDefinition table =
                find(sources.getFirst(), false, query).orElseThrow().table();
        Optional<Entry> old = names.findKnown(create.name()).filter(_ -> create.orReplace());
        old.ifPresent(entry -> {
            query.access().require(Access.Right.ADMIN, entry.table(), entry.name());
            entry.require(ObjectKind.PLAIN_VIEW);
        });
        if (old.isPresent() || isFree(create.name(), create.ifNotExists(), ObjectKind.PLAIN_VIEW)) {
            for (ResultColumn column : selects.binder()
                    .describe(select, query.access(), query.deadline())
                    .columns()) {
                if (FunctionAllowlist.isClockWord(column.name())) {
                    throw SqlErrors.invalid("The name %s is reserved; give the column another with AS", column.name());
                }
            }
            String written = statement.substring(create.start()).strip();
            String sql = SqlDialect.of(written) == SqlDialect.POSTGRES
                    ? spelledStars(query).in(written)
                    : written;
            // A new ID tells a PostgreSQL block that has read the old view that the name has another meaning.
            PlainView view = new PlainView(newId(), create.name(), sql, sources);
            old.ifPresentOrElse(
                    entry -> replacePlainView(entry, table, PlainViewHomes.inPlaceOf(entry, view), query),
                    () -> replace(TableDefinitions.addPlainView(table, view), query));
        }
    }

    private SpelledStars spelledStars(RunningQuery query) {
        return new SpelledStars(
                sql -> parser.parse(sql, query.deadline()),
                probe -> selects.binder()
                        .describe(new ParsedSelect(probe, SqlDialect.POSTGRES), query.access(), query.deadline())
                        .columns());
    }

    private void replacePlainView(Entry old, TableDefinition table, PlainView view, RunningQuery query) {
        if (old.table().id() == table.id()) {
            replace(TableDefinitions.replacePlainView(old.table(), old.plainView(), view), query);
        } else {
            TableDefinitions.Move move = TableDefinitions.movePlainView(old.table(), old.plainView(), table, view);
            propose(() -> cluster.moveViews(asStored(move.from()), asStored(move.to()), query.deadline()), query);
        }
    }

    private void alter(ParsedCommand.AlterTable alter, RunningQuery query) {
        Optional<Entry> entry = find(alter.name(), alter.ifExists(), query);
        if (entry.isEmpty()) {
            return;
        }
        TableDefinition table = entry.get().require(ObjectKind.TABLE).table();
        if (alter.change() instanceof ParsedCommand.RenameTable(String newName)
                && !newName.equalsIgnoreCase(table.name())) {
            query.access().require(Access.Right.ADMIN, newName);
            isFree(newName, false, ObjectKind.TABLE);
            requireRightToName(query);
        }
        Deadline deadline = query.deadline();
        TableDefinition altered = TableDefinitions.alter(
                table,
                alter.change(),
                view -> views.compile(table, view, deadline).tableColumns());
        if (!altered.name().equalsIgnoreCase(table.name()) && cluster.featureLevel() >= 6) {
            altered = altered.withPlainViews(altered.revision(), homes().leftBy(table));
        }
        if (!altered.name().equalsIgnoreCase(table.name()) && cluster.featureLevel() >= FormerNames.LEVEL) {
            altered = altered.toBuilder()
                    .formerNames(FormerNames.afterRename(table))
                    .build();
        }
        if (altered.revision() != table.revision()) {
            replace(altered, query);
        }
    }

    private void drop(ParsedCommand.Drop drop, Entry entry, RunningQuery query) {
        // DROP VIEW takes either kind.
        boolean anyView = drop.kind() == ObjectKind.PLAIN_VIEW && entry.kind() == ObjectKind.VIEW;
        TableDefinition table = (anyView ? entry : entry.require(drop.kind())).table();
        if (entry.kind() == ObjectKind.PLAIN_VIEW) {
            replace(TableDefinitions.dropPlainView(table, entry.plainView()), query);
        } else if (drop.kind() != ObjectKind.TABLE) {
            replace(TableDefinitions.dropStage(table, entry.name()), query);
        } else if (drop.restrict() && NameResolver.entries(table).count() > 1) {
            throw SqlErrors.invalid("%s has views or indexes; without RESTRICT they are dropped with it", table.name());
        } else {
            dropTable(drop, table, query);
        }
    }

    private boolean isForGood(ParsedCommand.Drop drop) {
        return drop.purge() || undropMillis == 0;
    }

    private Stream<TableDefinitions.Move> movesBefore(ParsedCommand.Drop drop, TableDefinition table) {
        PlainViewHomes homes = homes();
        // Views that pass to a table that is about to go for good would only have to return.
        Stream<TableDefinitions.Move> due = homes.moves()
                .filter(move -> move.from().id() == table.id()
                        || (move.to().id() == table.id() && (drop.restrict() || !isForGood(drop))));
        return isForGood(drop) && !drop.cascade() && !drop.restrict()
                ? Stream.concat(due, returnsBeforePurge(table))
                : due;
    }

    private void dropTable(ParsedCommand.Drop drop, TableDefinition table, RunningQuery query) {
        List<String> guests = homes().guestsOf(table);
        if (!guests.isEmpty() && !drop.cascade()) {
            throw SqlErrors.invalid(
                    "%s still holds the views %s, which read its former name. Give that name to a table with room for them, or drop them too with CASCADE",
                    table.name(), String.join(", ", guests));
        } else if (isForGood(drop)) {
            erase(table, query);
        } else {
            OptionalLong agreed = clock.get();
            // UNDROP takes the latest of a name, whatever the clocks said at the earlier drops.
            long nowMillis = names.dropped(Access.ALL)
                    .filter(other -> other.name().equalsIgnoreCase(table.name()))
                    .mapToLong(other -> Objects.requireNonNull(other.dropped()).atMillis() + 1)
                    .reduce(agreed.orElseGet(System::currentTimeMillis), Math::max);
            replace(
                    (drop.cascade() ? PlainViewHomes.withoutWaysBack(table) : table)
                            .withDropped(new TableDefinition.Dropped(
                                    query.access().who(), nowMillis, nowMillis + undropMillis, agreed.isEmpty())),
                    query);
        }
    }

    private void undrop(TableDefinition table, RunningQuery query) {
        NameResolver.entries(table)
                .flatMap(entry -> names.findKnown(entry.name()).stream())
                .findFirst()
                .ifPresent(taken -> {
                    throw SqlErrors.invalid(
                            "A %s named %s has been made since the drop; rename or drop it first",
                            NameResolver.label(taken.kind()), taken.name());
                });
        replace(table.withDropped(null), query);
    }

    /** At least one, and the latest first. */
    private List<TableDefinition> dropped(String name, RunningQuery query) {
        List<TableDefinition> found = names.dropped(query.access())
                .filter(table -> table.name().equalsIgnoreCase(name))
                .toList();
        if (found.isEmpty()) {
            query.access().require(Access.Right.ADMIN, name);
            throw new TidewaterException(
                    ErrorCode.NOT_FOUND,
                    "No dropped table named \"%s\" is kept; see system.dropped_tables".formatted(name));
        }
        return found;
    }

    private void purge(List<TableDefinition> tables, RunningQuery query) {
        erase(tables.getFirst(), query);
        try {
            tables.stream().skip(1).forEach(table -> erase(table, query));
        } catch (TidewaterException e) {
            throw ofUnknownOutcome(e);
        }
    }

    private void erase(TableDefinition table, RunningQuery query) {
        propose(() -> cluster.dropTable(table.id(), table.revision(), query.deadline()), query);
    }

    private void replace(TableDefinition table, RunningQuery query) {
        propose(() -> cluster.alterTable(asStored(table), query.deadline()), query);
    }

    private TableDefinition asStored(TableDefinition table) {
        return deletes.storesPositions() ? table.packed() : table;
    }

    private TableDefinition table(String name, RunningQuery query) {
        return find(name, false, query).orElseThrow().require(ObjectKind.TABLE).table();
    }

    private Optional<Entry> find(String name, boolean mayBeMissing, RunningQuery query) {
        Optional<Entry> entry = names.findKnown(name);
        entry.ifPresentOrElse(
                found -> query.access().require(Access.Right.ADMIN, found.table(), found.name()),
                () -> query.access().require(Access.Right.ADMIN, name));
        if (entry.isEmpty() && !mayBeMissing) {
            throw names.notFound(name, query.access());
        }
        return entry;
    }

    /** False if there is such a thing already and that is allowed. Any other clash is an error. */
    private boolean isFree(String name, boolean mayExist, ObjectKind kind) {
        Optional<Entry> taken = names.findKnown(name);
        if (taken.isPresent() && !(mayExist && taken.get().kind() == kind)) {
            throw SqlErrors.invalid(
                    "A %s named %s already exists",
                    NameResolver.label(taken.get().kind()), taken.get().name());
        }
        return taken.isEmpty();
    }

    /** A right on the table that had a name a moment ago does not let the caller give that name to another. */
    private static void requireRightToName(RunningQuery query) {
        query.access().require(Access.Right.ADMIN, "");
    }

    long newId() {
        return random.nextLong(1, Long.MAX_VALUE);
    }
}
