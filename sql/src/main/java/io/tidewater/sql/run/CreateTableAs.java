package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.StagingTables;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.bulk.ConvertedRows;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.statement.TableDefinitions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One CREATE TABLE AS. It fills a {@linkplain StagingTables staging table}, and names it once every row is durable. Naming and erasing
 * both ask for its first revision, so only one of them can happen, whoever asks and however late.
 */
final class CreateTableAs {
    private static final long RETRY_MILLIS = 100;

    /** How long this node tries to erase a staging table, and how long the others leave one alone after its statement's deadline. */
    private static final long CLEANUP_MILLIS = 60_000;

    /** What all such statements on a node share. */
    record Services(
            long runId,
            Cluster cluster,
            Catalog catalog,
            Ddl ddl,
            Selects selects,
            MemoryPool pool,
            Supplier<Cuts> cuts) {}

    /** A running SELECT, and the table that its rows will make. */
    private record Source(TableDefinition table, ConvertedRows rows, StatementSnapshot read) {}

    private record Planned(Selects.Planned select, TableDefinition table) {}

    private final Services services;
    private final Cluster cluster;
    private final Ddl ddl;
    private final ParsedCommand.CreateTableAs command;
    private final RunningQuery query;
    private final CreationAttempt attempt;
    private final long tableId;
    private final SpreadWrite spread = new SpreadWrite(SpreadWrite.ONE_FILE_BYTES);
    private CompletableFuture<?> creation = CompletableFuture.completedFuture(null);
    private boolean mayBeNamed;
    private Deletes.@Nullable Done done;

    /** Whether another table has the name, which IF NOT EXISTS or an earlier attempt excuses. */
    private boolean exists;

    CreateTableAs(Services services, ParsedCommand.CreateTableAs command, RunningQuery query) {
        this.services = services;
        this.cluster = services.cluster();
        this.ddl = services.ddl();
        this.command = command;
        this.query = query;
        this.attempt = new CreationAttempt(
                cluster, services.catalog().edits(), command.table().name(), query);
        this.tableId = ddl.newId();
    }

    /** Empty if the table exists already, and may. */
    Optional<Deletes.Done> run() {
        if (!ddl.edits().areOn()) {
            throw Problem.of(ErrorCode.INVALID_REQUEST, "CREATE TABLE AS needs feature level 7")
                    .withOutcome(Outcome.NOT_WRITTEN)
                    .toException();
        }
        try {
            Ddl.audited(
                    () -> {
                        ddl.runUntilJudged(() -> exists = !mayCreate(), query);
                        if (!exists) {
                            create();
                        }
                    },
                    query);
            return Optional.ofNullable(done);
        } catch (TidewaterException e) {
            throw new TidewaterException(
                    e.problem().withOutcome(mayBeNamed ? Outcome.UNKNOWN : Outcome.NOT_WRITTEN), e);
        }
    }

    /** False if another attempt with the same sequence has made the table, or any statement has and that is allowed. */
    private boolean mayCreate() {
        done = ddl.edits().earlierCreation(command.table().name(), query).orElse(null);
        return done == null && ddl.mayCreate(command.table(), query);
    }

    private Source open() {
        // The readers of its sources alone must not see its text.
        Planned found = query.listing().gather(this::plan);
        Selects.Planned planned = found.select;
        TableDefinition table = found.table;
        List<Column> columns = table.schema().columns();
        return new Source(table, spread.start(planned, columns), planned.snapshot());
    }

    private Planned plan() {
        Selects.Planned planned = services.selects.planStored(query.sql(), command.start(), query);
        TableDefinition table = StagingTables.openToEdits(
                TableDefinitions.createFor(command.table(), planned.storedColumns(), tableId));
        if (!query.tables().isEmpty()) {
            query.addTables(List.of(table));
        }
        return new Planned(planned, table);
    }

    private void create() {
        attempt.requireOpen();
        Source source = open();
        long nowMillis = services.catalog().nowMillis().orElseGet(System::currentTimeMillis);
        long untilMillis = nowMillis + query.deadline().remainingMillis() + CLEANUP_MILLIS;
        TableDefinition staging = StagingTables.of(
                source.table(),
                services.runId(),
                new TableDefinition.Dropped(query.access().who(), nowMillis, untilMillis, false));
        try {
            persist(() -> stage(staging));
            if (!spread.partsWrite(query)) {
                query.holdMemory(services.pool).growTo(EditStore.RowFiles.BUFFER_BYTES);
            }
            long rows = ddl.edits().fill(staging, writing(source), query);
            ddl.edits().requireNoErasure(query);
            attempt.enter(staging);
            persist(() -> name(source.table()));
            if (!exists) {
                ddl.awaitPartitions(source.table, query);
                Cut filled = new Cut(
                        tableId,
                        new long[staging.partitionCount()],
                        staging.schema().version(),
                        Floors.NONE);
                EditLog log = services.catalog.edits().known(tableId).log();
                Cut cut = rows == 0
                        ? filled
                        : log.get(1, services.catalog.edits().pages(query.deadline()))
                                .cutIn(tableId);
                done = new Deletes.Done(rows, query.await(services.cuts.get().forClient(Token.of(List.of(cut)))));
            }
        } catch (TidewaterException e) {
            throw explained(e, staging);
        } finally {
            discardUnlessNamed(staging);
        }
    }

    private Edits.RowWriting writing(Source source) {
        return (table, turn) -> {
            List<TableEdits.AddedFile> files =
                    ddl.edits().streamed(_ -> source.rows::next, spread, query).write(table, turn);
            query.noteSource(new Edit.Source(source.read.token(), source.read.behind()));
            return files;
        };
    }

    private void stage(TableDefinition staging) {
        if (!cluster.state().tables().containsKey(tableId)) {
            Proposals.propose(
                    () -> {
                        creation = cluster.createTable(staging, query.deadline());
                        return creation;
                    },
                    query);
        }
    }

    private void name(TableDefinition table) {
        if (isNamed(table) || !mayCreate()) {
            // An earlier attempt may have taken effect just now.
            exists = !isNamed(table);
            return;
        }
        boolean wasUncertain = mayBeNamed;
        mayBeNamed = true;
        try {
            Proposals.propose(() -> cluster.alterTable(table.withDropped(null), query.deadline()), query);
        } catch (TidewaterException e) {
            mayBeNamed = wasUncertain || e.problem().outcome() != Outcome.NOT_WRITTEN;
            throw e;
        }
    }

    private boolean isNamed(TableDefinition first) {
        TablePlacement now = cluster.state().tables().get(tableId);
        return now != null && now.definition().revision() > first.revision();
    }

    /** Both changes can tell whether they have been made, so an election need not waste the statement's work. */
    private void persist(Runnable edit) {
        while (true) {
            try {
                ddl.runUntilJudged(edit, query);
                return;
            } catch (TidewaterException e) {
                if (!e.code().isTransient() || query.deadline().remainingMillis() <= RETRY_MILLIS) {
                    throw e;
                }
            }
            query.await(new CompletableFuture<Boolean>().completeOnTimeout(true, RETRY_MILLIS, TimeUnit.MILLISECONDS));
        }
    }

    /** If this fails, the table is erased when its time is up. */
    private void discardUnlessNamed(TableDefinition staging) {
        if (!isNamed(staging)) {
            creation.whenComplete(
                    (_, _) -> cluster.dropTable(tableId, staging.revision(), Deadline.afterMillis(CLEANUP_MILLIS)));
        }
    }

    /** The user knows nothing of the staging table. */
    private TidewaterException explained(TidewaterException failure, TableDefinition staging) {
        if (failure.code() == ErrorCode.NOT_FOUND && !cluster.state().tables().containsKey(tableId)) {
            return new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "The unfinished table was erased, since this node seemed to be down; run the statement again",
                    failure);
        }
        return new TidewaterException(
                failure.problem()
                        .withCode(
                                failure.code(),
                                failure.problem()
                                        .message()
                                        .replace(staging.name(), command.table().name())),
                failure);
    }
}
