package io.tidewater.sql.run;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.scan.split.SpreadRows;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.AuditLog;
import io.tidewater.spi.sql.SqlResult;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.bulk.BulkServices;
import io.tidewater.sql.bulk.Destination;
import io.tidewater.sql.bulk.ExportFiles;
import io.tidewater.sql.bulk.ExportFolder;
import io.tidewater.sql.bulk.Import;
import io.tidewater.sql.bulk.ImportOptions;
import io.tidewater.sql.bulk.Imports;
import io.tidewater.sql.bulk.RowTarget;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.statement.TableDefinitions;
import io.tidewater.sql.tree.SqlErrors;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs COPY from and to files in the object store. See docs/internals/bulk.md. */
final class Copies implements AutoCloseable {
    static final List<ResultColumn> IMPORT_COLUMNS = Stream.concat(
                    Stream.of(count("rows"), ResultColumn.of("token", ColumnType.TEXT)),
                    Stream.of("files", "bytes", "files_skipped", "files_left", "bytes_left")
                            .map(Copies::count))
            .toList();
    static final List<ResultColumn> EXPORT_COLUMNS = List.of(count("rows"), count("files"));

    /** A PARTIAL import goes on for this many times as long as it took to find its files, which the next will do again. */
    private static final int WORK_PER_SURVEY = 10;

    /** A smaller export is not worth a file from each node. */
    private static final long ONE_FILE_BYTES = 8 << 20;

    private final BulkServices services;
    private final Imports imports;
    private final Supplier<List<String>> nodes;
    private final Supplier<Cuts> cuts;
    private final Edits edits;
    private final Selects selects;

    Copies(BulkServices services, Supplier<List<String>> nodes, Supplier<Cuts> cuts, Edits edits, Selects selects) {
        this.services = services;
        this.nodes = nodes;
        this.cuts = cuts;
        this.edits = edits;
        this.selects = selects;
        imports = new Imports(services);
    }

    /** One edit. It looks at the files only in its turn, so a retry gets its answer even if they have gone. */
    Deletes.Done from(ParsedCommand.CopyFrom command, RunningQuery query) {
        Import files = Proposals.withoutEffect(() -> begin(command, query), query);
        return step(
                command, files, query, (table, turn) -> files.survey(turn.log(), () -> check(query), query.deadline()));
    }

    SqlResult fromIncrementally(ParsedCommand.CopyFrom command, RunningQuery query) {
        long beganMillis = Deadline.nowMillis();
        Import files = Proposals.withoutEffect(() -> begin(command, query), query);
        long tableId = Proposals.withoutEffect(() -> survey(command, files, query), query);
        Deadline enough = Deadline.afterMillis(WORK_PER_SURVEY * (Deadline.nowMillis() - beganMillis));
        long rows = 0;
        Deletes.Done done;
        do {
            try {
                done = step(command, files, query, (table, _) -> {
                    if (table.id() != tableId) {
                        throw new TidewaterException(
                                ErrorCode.NOT_FOUND,
                                "Another table has taken the name %s during the import".formatted(command.table()));
                    }
                });
            } catch (TidewaterException e) {
                throw rows == 0 ? e : afterSteps(e, files.progress());
            }
            rows += done.rows();
        } while (!files.isDone() && !(command.isPartial() && enough.hasPassed()));
        Import.Progress progress = files.progress();
        List<Object> report = List.of(
                rows,
                done.token().toString(),
                progress.files(),
                progress.bytes(),
                progress.filesSkipped(),
                progress.filesLeft(),
                progress.bytesLeft());
        return finished("COPY INCREMENTAL", IMPORT_COLUMNS, done.token(), report, query);
    }

    SqlResult to(ParsedCommand.CopyTo command, RunningQuery query) {
        requireAllowed(query);
        ExportFolder folder = new ExportFolder(services.external(), command.address());
        Selects.Planned select = selects.planStored(command.select(), command.start(), query);
        List<ResultColumn> columns = select.plan().columns();
        requireDistinctNames(columns);
        ExportFiles export = folder.files(columns);
        SpreadRows parts = new SpreadRows();
        parts.leaveRoom(ONE_FILE_BYTES, 0);
        new Destination(null, List.of(), export).tell(parts);
        AtomicLong ownFiles = new AtomicLong();
        Runnable writing = () -> {
            query.addRows(export.write(
                    select.startWithin(export::enclose, parts),
                    () -> parts.count() + ownFiles.getAndIncrement(),
                    () -> parts.count() == 0,
                    services,
                    query.deadline()));
            query.addRows(Destination.Report.sumOf(parts).rows());
            check(query);
        };
        AuditLog.run(
                query.access(),
                "export a query's rows to " + command.address(),
                () -> folder.fill(writing, () -> ownFiles.get() > 0 || !parts.mayStartOver()));
        return finished(
                "COPY TO",
                EXPORT_COLUMNS,
                select.snapshot().token(),
                List.of(query.rows(), parts.count() + ownFiles.get()),
                query);
    }

    @Override
    public void close() {
        imports.close();
    }

    private Import begin(ParsedCommand.CopyFrom command, RunningQuery query) {
        requireAllowed(query);
        if (query.request().sequence() != null && command.isIncremental()) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST, "An INCREMENTAL COPY is safe to send again, and takes no producer");
        }
        ImportOptions options = new ImportOptions(command.columns(), command.skipped(), command.cutsNanoseconds());
        return imports.begin(command.address(), options, command.isIncremental());
    }

    /** Returns the table's ID. */
    private long survey(ParsedCommand.CopyFrom command, Import files, RunningQuery query) {
        TableDefinition table = edits.tableNamed(command.table(), Access.Right.WRITE, query);
        List<TableDefinition> formers = edits.formerHoldersOf(table).stream()
                .filter(TableDefinition::isEdited)
                .toList();
        if (!formers.isEmpty() && mayBeCopy(table, query)) {
            formers.forEach(former -> files.avoidThoseOf(logOf(former, query), query.deadline()));
        }
        files.survey(logOf(table, query), () -> check(query), query.deadline());
        return table.id();
    }

    /** Whether its first rows came from anything but an import. The log is read last, since an import may bring them meanwhile. */
    private boolean mayBeCopy(TableDefinition table, RunningQuery query) {
        if (!query.await(cuts.get().hasHadRows(table.id(), query.deadline()))) {
            return false;
        }
        EditLog log = logOf(table, query);
        EditLog.Pages pages = services.catalog().edits().pages(query.deadline());
        int withoutRows = log.countWhile(edit -> edit.added().through() == 0, log.count(), pages);
        if (withoutRows == log.count()) {
            return true;
        }
        Edit first = log.get(withoutRows + 1, pages);
        return first.imported() == null || first.basis().stream().anyMatch(position -> position != 0);
    }

    private EditLog logOf(TableDefinition table, RunningQuery query) {
        return query.await(services.catalog().edits().atLeast(table.id(), Integer.MAX_VALUE, query.deadline()))
                .log();
    }

    private Deletes.Done step(
            ParsedCommand.CopyFrom command,
            Import files,
            RunningQuery query,
            BiConsumer<TableDefinition, EditTurn> first) {
        AtomicReference<Import.Step> last = new AtomicReference<>();
        Edits.RowWriting writing = (table, turn) -> {
            first.accept(table, turn);
            command.columns().forEach(name -> TableDefinitions.column(table.schema(), name));
            query.addTables(List.of(table));
            Import.Step step = files.write(
                    new RowTarget(table, turn.version(), turn.rowsAfter()),
                    turn.log(),
                    nodes.get(),
                    query::addRows,
                    () -> check(query),
                    query.deadline());
            // Also without rows, or the next statement would begin at the same files.
            if (!step.written().isEmpty() || (command.isIncremental() && step.imported().length > 0)) {
                turn.noteImported(step.imported());
            }
            last.set(step);
            return step.written();
        };
        Deletes.Done done = edits.insert(command.table(), null, writing, query);
        Optional.ofNullable(last.get()).ifPresent(files::committed);
        return done;
    }

    /** No client may take the statement for one without effect. */
    private static TidewaterException afterSteps(TidewaterException failure, Import.Progress progress) {
        String message = "%s (%s earlier files are loaded, and are left out when the import runs again)"
                .formatted(failure.getMessage(), progress.files());
        return new TidewaterException(
                failure.problem().withCode(failure.code(), message).withOutcome(Outcome.UNKNOWN), failure);
    }

    private void requireAllowed(RunningQuery query) {
        query.access().require(Access.Right.ADMIN, "");
        if (!edits.areOn()) {
            throw new TidewaterException(ErrorCode.INVALID_REQUEST, "COPY with an address needs feature level 7");
        }
    }

    private static void requireDistinctNames(List<ResultColumn> columns) {
        Set<String> names = new HashSet<>();
        for (ResultColumn column : columns) {
            if (!names.add(Identifiers.fold(column.name()))) {
                throw SqlErrors.invalid("Two columns are named %s; give one another name with AS", column.name());
            }
        }
    }

    private static void check(RunningQuery query) {
        query.access().requireUnrevoked();
        if (query.failure() != null || query.deadline().hasPassed()) {
            throw query.reasonOr(
                    new TidewaterException(ErrorCode.TIMEOUT, "The COPY's time ran out; give it a longer timeout"));
        }
    }

    private static SqlResult finished(
            String tag, List<ResultColumn> columns, Token cut, List<Object> report, RunningQuery query) {
        query.end(null);
        return new FinishedResult(
                tag, new QueryPage.Head(columns, cut, List.of(), null), new ValuesStream(columns, Stream.of(report)));
    }

    private static ResultColumn count(String name) {
        return ResultColumn.of(name, ColumnType.BIGINT);
    }
}
