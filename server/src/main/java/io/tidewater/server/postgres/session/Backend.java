package io.tidewater.server.postgres.session;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Lexer;
import io.tidewater.server.postgres.statement.Statement;
import io.tidewater.server.postgres.wire.Errors;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.server.service.Services;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.MetType;
import io.tidewater.spi.sql.SqlResult;
import io.tidewater.spi.sql.SqlService;
import io.tidewater.spi.sql.Untyped;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.TableDefinition;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes a session's reads and writes to the node's services, at the right cut and level. */
final class Backend {
    private static final int MAX_PENDING_WRITES = 8_192;

    /** Work that has the statement's deadline is given a moment longer, since its own error says more. */
    private static final long GRACE_MILLIS = 1_000;

    private final Services services;
    private final PostgresSession session;
    private final Dialect dialect;
    private final NamedTables tables;
    private final OwnWrites ownWrites = new OwnWrites();

    private final Translations translations;
    private Token lastWrite = Token.of(List.of());
    private Token lastCut = Token.of(List.of());

    Backend(Services services, PostgresSession session) {
        this.services = services;
        this.session = session;
        tables = new NamedTables(services, session);
        dialect = new Dialect(session, services.cluster());
        translations = new Translations(() -> session.variables().dialect());
    }

    Token lastWrite() {
        return lastWrite;
    }

    Token lastCut() {
        return lastCut;
    }

    /** It changes with any table's definition. */
    long version() {
        return services.cluster().state().version();
    }

    SqlService.Description describe(Statement.Sql sql, List<Integer> declaredOids, boolean isRead) {
        Access access = session.access();
        List<Token> at = cutToDescribe(sql.text());
        Translations.Known known =
                isRead && at.isEmpty() && !session.variables().changes()
                        ? translations.of(sql.text(), declaredOids)
                        : new Translations.Known();
        long version = version();
        if (known.description != null && known.version == version) {
            return known.description;
        }
        UnrolledStatement flat = UnrolledStatement.of(
                sql.text(), declaredOids, List.of(), session.variables().dialect());
        String text = isRead ? dialect.query(flat) : dialect.change(flat);
        SqlService.Description found = flat.rollUp(explaining(sql, () -> {
            UntypedValues untyped = new UntypedValues(flat.withSql(text), List.of(), true);
            Typing typing = new Typing(at, deadline(), new CompletableFuture<>());
            QueryRequest typed = request(untyped.convert(typing).sql(), List.of(), at, deadline());
            return untyped.withParameterTypes(
                    services.workers().await(() -> services.sql().describe(typed, access)), typing);
        }));
        known.description = dialect.wasTimeless() ? found : null;
        known.version = version;
        return found;
    }

    /** The cut whose columns the statement would see now. It is empty for today's, as in a block that has yet to choose one. */
    private List<Token> cutToDescribe(String sql) {
        TransactionBlock block = session.block();
        if (block != null && session.variables().readsAtDurable()) {
            return durableCut(sql, deadline());
        }
        List<Token> at = session.variables().at();
        if (block == null || !block.hasCut() || !at.isEmpty()) {
            return at;
        }
        List<TableDefinition> named = tables.in(sql);
        return block.hasTodaysColumns(named) ? List.of() : List.of(block.cutOf(named));
    }

    /** Finds the types of one statement's values, at its cut and within its time. */
    private final class Typing implements UntypedValues.Finder {
        private final List<Token> at;
        private final Deadline deadline;
        private final CompletableFuture<Void> cancel;

        Typing(List<Token> at, Deadline deadline, CompletableFuture<Void> cancel) {
            this.at = at;
            this.deadline = deadline;
            this.cancel = cancel;
        }

        UnrolledStatement convert(UnrolledStatement statement, List<@Nullable Object> parameters) {
            return Errors.whileReading(() -> new UntypedValues(statement, parameters, false).convert(this));
        }

        @Override
        public Optional<List<MetType>> findTypes(
                String sql, List<@Nullable Object> values, List<Untyped> untyped, String signature) {
            Access access = session.access();
            Translations.Known known = translations.ofMarked(sql, schemas() + signature);
            long version = version();
            if (known.types != null && known.version == version) {
                return Optional.of(known.types);
            }
            QueryRequest request = request(sql, values, at, deadline);
            Optional<List<MetType>> found = await(() -> services.sql().findTypes(request, untyped, access));
            known.types = found.orElse(null);
            known.version = version;
            return found;
        }

        @Override
        public void requireValid(String sql) {
            Access access = session.access();
            QueryRequest request = request(sql, List.of(), at, deadline);
            await(() -> services.sql().describe(request, access));
        }

        /** All of the cut that its tables' columns depend on. */
        private String schemas() {
            StringBuilder schemas = new StringBuilder();
            for (Token token : at) {
                schemas.append(token.marks());
                token.cuts().forEach(cut -> schemas.append(List.of(cut.tableId(), cut.schemaVersion())));
            }
            return schemas.toString();
        }

        private <T> T await(Supplier<T> work) {
            CompletableFuture<T> result = services.workers().query(work);
            withGrace(deadline).await(CompletableFuture.anyOf(result, cancel));
            if (cancel.isDone()) {
                throw PostgresSession.cancelled();
            }
            return result.join();
        }
    }

    RowCursor read(Statement.Sql sql, List<Integer> declaredOids, List<@Nullable Object> parameters) {
        CompletableFuture<Void> cancel = session.startWork();
        Deadline deadline = deadline();
        session.beforeRead();
        UnrolledStatement query = translate(sql.text(), declaredOids, parameters);
        SqlResult result = Errors.whileReading(() -> atCut(sql, query.sql(), deadline, (at, access) -> {
            UnrolledStatement typed = new Typing(at, deadline, cancel).convert(query, parameters);
            return execute(request(typed.sql(), typed.values(), at, deadline), access, cancel);
        }));
        return new RowCursor(
                result.head().columns(),
                () -> explaining(sql, result::next),
                result::letGo,
                result::newRowSpool,
                cancel);
    }

    /** Returns the command tag. */
    String change(Statement.Change change, List<Integer> declaredOids, List<@Nullable Object> parameters) {
        return change(change, declaredOids, parameters, Timing.NOW);
    }

    /** When a change runs. One that has waited either ends its request, or is followed by another statement. */
    enum Timing {
        NOW,
        AT_SYNC,
        FOLLOWED
    }

    /** Whether a transaction can hold this statement as a part of an edit. */
    boolean canHold(Statement.Change change) {
        return change.deletes()
                && !change.keyword().equals("erase")
                && services.cluster().featureLevel() >= Edit.LEVEL;
    }

    String change(
            Statement.Change change, List<Integer> declaredOids, List<@Nullable Object> parameters, Timing timing) {
        boolean writes = !change.keyword().equals("cancel");
        if (writes) {
            session.requireWritable(change.keyword().toUpperCase(Locale.ROOT));
        }
        CompletableFuture<Void> cancel = session.startWork();
        Deadline deadline = deadline();
        UnrolledStatement written = unroll(change.sql().text(), declaredOids, parameters);
        UnrolledStatement flat = written.withSql(dialect.change(written));
        boolean inserts = change.keyword().equals("insert");
        if (inserts
                && timing != Timing.AT_SYNC
                && (session.block() != null || session.implicit().isOpen())) {
            return insertInTransaction(change, flat, parameters, deadline, cancel);
        }
        TransactionBlock block = session.block();
        if (canHold(change) && (timing == Timing.FOLLOWED || block != null || session.holdsRows())) {
            return editInTransaction(change, flat, parameters, deadline, cancel);
        }
        boolean deletes = change.deletes();
        boolean copies = change.keyword().equals("copy");
        if ((deletes || copies) && block != null) {
            throw SqlState.ACTIVE_TRANSACTION.error(change.keyword().toUpperCase(Locale.ROOT)
                    + " cannot be rolled back, so it cannot run in a transaction; turn autocommit on");
        }
        if (block != null
                && change.keyword().equals("create")
                && isOrReplace(change.sql().text())) {
            throw SqlState.ACTIVE_TRANSACTION.error(
                    "CREATE OR REPLACE cannot be rolled back, so it cannot run in a transaction; turn autocommit on");
        }
        if (writes && (block == null ? session.holdsRows() : !block.mayDefine(change.keyword()))) {
            throw SqlState.ACTIVE_TRANSACTION.error(
                    "%s cannot be rolled back, so it cannot run at this point of a transaction; commit first, and send it before any INSERT"
                            .formatted(change.keyword().toUpperCase(Locale.ROOT)));
        }
        try (SqlResult result = block != null && isTableAs(change)
                ? atCut(change.sql(), flat.sql(), deadline, (at, access) -> {
                    UnrolledStatement typed = new Typing(at, deadline, cancel).convert(flat, parameters);
                    return execute(request(typed.sql(), typed.values(), at, deadline), access, cancel);
                })
                : execute(requestOf(change, flat, parameters, deadline, cancel), session.access(), cancel)) {
            if (copies) {
                if (!result.command().equals("COPY TO")) {
                    noteWrite(result.head().cut(), Level.DURABLE);
                }
                return "COPY " + result.readChangedRows();
            }
            if (result.isOfEdit()) {
                SqlResult.Change made = result.readChange();
                noteWrite(made.token(), Level.DURABLE);
                if (!inserts && !deletes) {
                    session.noteDefinition("CREATE TABLE");
                }
                if (block != null) {
                    block.addCutOfNewTable(made.token());
                }
                return (deletes ? tagOf(change) : inserts ? "INSERT 0" : "SELECT") + " " + made.rows();
            }
            WriteAck ack = result.head().write();
            if (ack != null) {
                noteWrite(ack.token(), ack.level());
            } else if (writes && !inserts) {
                session.noteDefinition(result.command());
            }
            return inserts ? "INSERT 0 " + (ack == null ? 0 : ack.rows()) : result.command();
        } catch (TidewaterException e) {
            throw explain(noteFailure(e), change.sql());
        }
    }

    private QueryRequest requestOf(
            Statement.Change change,
            UnrolledStatement flat,
            List<@Nullable Object> parameters,
            Deadline deadline,
            CompletableFuture<Void> cancel) {
        boolean inserts = change.keyword().equals("insert") || change.keyword().equals("copy") || isTableAs(change);
        boolean reads = inserts || change.deletes();
        List<Token> at =
                reads ? cutThatIsSet(flat.sql(), deadline) : session.variables().at();
        if (reads && at.isEmpty()) {
            awaitOwnWrites(flat.sql(), deadline);
        }
        // A view that is being created has no cut.
        Typing typing = new Typing(inserts ? at : List.of(), deadline, cancel);
        UnrolledStatement typed = explaining(change.sql(), () -> typing.convert(flat, parameters));
        return request(typed.sql(), typed.values(), at, deadline);
    }

    private static boolean isTableAs(Statement.Change change) {
        List<Lexeme> words =
                change.keyword().equals("create") ? Lexer.all(change.sql().text()) : List.of();
        return words.size() > 1
                && words.get(1).is("table")
                && words.stream().takeWhile(word -> !word.is("(")).anyMatch(word -> word.is("as") || word.is("with"));
    }

    private static boolean isOrReplace(String create) {
        return Lexer.all(create).stream().skip(1).limit(1).anyMatch(word -> word.is("or"));
    }

    void awaitStage(List<Token> tokens, String stage) {
        if (tokens.isEmpty()) {
            throw SqlState.INVALID_VALUE.error("There is no token to wait for");
        }
        session.startWork();
        awaitStage(tokens, stage, deadline());
    }

    private void awaitStage(List<Token> tokens, String stage, Deadline deadline) {
        waiter(deadline).accept(services.await(tokens, stage, session.access(), deadline, session.currentWork()));
    }

    /** The watermarks of the tables that the statement names, once they include {@code tidewater.after}. A block's first read takes all tables'. */
    private List<Token> durableCut(String sql, Deadline deadline) {
        TransactionBlock block = session.block();
        Map<Long, Cut> cuts = block == null ? new HashMap<>() : block.durableCuts;
        List<TableDefinition> named =
                tables.in(sql).stream().filter(tables::isOpen).toList();
        if (cuts.isEmpty() && !named.isEmpty()) {
            List<Token> after = session.variables().after();
            if (!after.isEmpty()) {
                awaitStage(after, Level.DURABLE.label(), deadline);
            }
            List<TableDefinition> all = block == null
                    ? named
                    : tables.readable().stream().filter(tables::isOpen).toList();
            cuts.putAll(CutsOfAllTables.choose(this::durableWatermark, all, named, deadline, waiter(deadline)));
        }
        return List.of(Token.of(named.stream()
                .map(table -> Optional.ofNullable(cuts.get(table.id()))
                        .orElseThrow(() -> TransactionBlock.outsideCut("It has no watermark of " + table.name())))
                .toList()));
    }

    private CompletableFuture<Cut> durableWatermark(TableDefinition table, Deadline deadline) {
        // Every watermark is beyond these, so the only wait is for its proof.
        long[] beforeAll = new long[table.partitionCount()];
        Arrays.fill(beforeAll, -1);
        Cut start = new Cut(table.id(), beforeAll, 0, Floors.NONE);
        return services.stages().watermarkBeyond(table.id(), Level.DURABLE.label(), start, deadline, deadline);
    }

    /** Empty unless {@code tidewater.at} is set. */
    private List<Token> cutThatIsSet(String sql, Deadline deadline) {
        return session.variables().readsAtDurable()
                ? durableCut(sql, deadline)
                : session.variables().at();
    }

    TableDefinition tableToWrite(String name) {
        session.requireWritable("COPY FROM");
        session.startWork();
        Deadline deadline = deadline();
        TableDefinition table = Errors.whileReading(
                        () -> deadline.await(services.tables().byName(name, deadline)))
                .definition();
        session.access().require(Access.Right.WRITE, table);
        awaitOwnWrites(_ -> ownWrites.size() > MAX_PENDING_WRITES, deadline);
        return table;
    }

    /** A transaction only holds the rows. */
    void write(TableDefinition table, ColumnBatch batch) {
        session.access().require(Access.Right.WRITE, table);
        if (!session.hold(table, batch)) {
            commit(table, batch, session.variables().level(), new CompletableFuture<>());
        }
    }

    /** Once the rows are sent, {@code cancel} only ends the wait, and leaves their outcome unknown. */
    void commit(TableDefinition table, ColumnBatch batch, Level level, CompletableFuture<Void> cancel) {
        session.access().require(Access.Right.WRITE, table);
        if (cancel.isDone()) {
            throw PostgresSession.cancelled();
        }
        Deadline deadline = deadline();
        try {
            CompletableFuture<WriteAck> written = services.writes().write(table, batch, level, deadline);
            withGrace(deadline).await(CompletableFuture.anyOf(written, cancel));
            if (!written.isDone()) {
                throw new TidewaterException(ErrorCode.INVALID_REQUEST, "The wait for the write was cancelled");
            }
            WriteAck ack = withGrace(deadline).await(written);
            noteWrite(ack.token(), ack.level());
        } catch (TidewaterException e) {
            Outcome assumed = e.code() == ErrorCode.NOT_FOUND || e.code() == ErrorCode.INVALID_ROW
                    ? Outcome.NOT_WRITTEN
                    : Outcome.UNKNOWN;
            throw noteFailure(
                    e.problem().outcome() == null
                            ? e.problem().withOutcome(assumed).toException()
                            : e);
        }
    }

    private UnrolledStatement unroll(String sql, List<Integer> declaredOids, List<@Nullable Object> parameters) {
        return LongNumerics.spellOut(
                UnrolledStatement.of(
                        sql, declaredOids, parameters, session.variables().dialect()),
                session.variables().dialect());
    }

    private UnrolledStatement translate(String sql, List<Integer> declaredOids, List<@Nullable Object> parameters) {
        Translations.Known known =
                UnrolledStatement.isFlat(declaredOids, parameters) && !LongNumerics.areAmong(parameters)
                        ? translations.of(sql, declaredOids)
                        : new Translations.Known();
        if (known.text != null) {
            return new UnrolledStatement(known.text, declaredOids, parameters, Set.of());
        }
        UnrolledStatement flat = unroll(sql, declaredOids, parameters);
        String text = dialect.query(flat);
        known.text = dialect.wasTimeless() ? text : null;
        return flat.withSql(text);
    }

    private String insertInTransaction(
            Statement.Change change,
            UnrolledStatement statement,
            List<@Nullable Object> parameters,
            Deadline deadline,
            CompletableFuture<Void> cancel) {
        SqlService.Insertion insertion = atCut(change.sql(), statement.sql(), deadline, (at, access) -> {
            UnrolledStatement typed = new Typing(at, deadline, cancel).convert(statement, parameters);
            QueryRequest request = request(typed.sql(), typed.values(), at, deadline);
            return services.workers().await(() -> services.sql().evaluate(request, access, cancel));
        });
        noteCut(insertion.cut(), insertion.cut());
        if (insertion.rows().rowCount() > 0) {
            write(insertion.table(), insertion.rows());
            SessionVariables variables = session.variables();
            boolean readsLatest = variables.at().isEmpty() && !variables.readsAtDurable();
            session.noteCopies(
                    readsLatest ? insertion.copied() : insertion.copied().onPurpose(),
                    insertion.rows().rowCount());
        }
        return "INSERT 0 " + insertion.rows().rowCount();
    }

    void commitCopies(
            TableDefinition table,
            ColumnBatch batch,
            SqlService.Copied copied,
            Level level,
            CompletableFuture<Void> cancel) {
        Access access = session.access();
        access.require(Access.Right.WRITE, table);
        QueryRequest commit = new QueryRequest(
                "COMMIT",
                List.of(),
                List.of(),
                List.of(),
                false,
                level,
                deadline().remainingMillis());
        try {
            WriteAck ack = services.workers()
                    .await(() -> services.sql().writeCopies(table, batch, copied, commit, access, cancel))
                    .orElseThrow(() -> SqlState.SERIALIZATION_FAILURE.error(
                            "Rows were erased or changed after this transaction had copied them; start again"));
            noteWrite(ack.token(), ack.level());
        } catch (TidewaterException e) {
            throw noteFailure(e);
        }
    }

    private String editInTransaction(
            Statement.Change change,
            UnrolledStatement statement,
            List<@Nullable Object> parameters,
            Deadline deadline,
            CompletableFuture<Void> cancel) {
        SessionVariables variables = session.variables();
        if (!variables.at().isEmpty()
                || variables.readsAtDurable()
                || !variables.since().isEmpty()) {
            throw new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    change.keyword().toUpperCase(Locale.ROOT)
                            + " works on the latest rows, and takes no 'at', 'since' or 'follow'");
        }
        return tagOf(change) + " "
                + session.holdEdit(
                        services.sql()::holdEdits,
                        held -> atCut(change.sql(), statement.sql(), deadline, (at, access) -> {
                            UnrolledStatement typed = new Typing(at, deadline, cancel).convert(statement, parameters);
                            QueryRequest request = request(typed.sql(), typed.values(), at, deadline);
                            return services.workers()
                                    .await(() -> held.add(request, access, cancel))
                                    .orElseThrow(() -> SqlState.SERIALIZATION_FAILURE.error(
                                            "The table was altered after this transaction's first read; start again"));
                        }));
    }

    private static String tagOf(Statement.Change edit) {
        return edit.keyword().equals("replace") ? "INSERT 0" : edit.keyword().toUpperCase(Locale.ROOT);
    }

    void commit(SqlService.HeldEdits edits, CompletableFuture<Void> cancel) {
        Access access = session.access();
        Deadline deadline = deadline();
        try {
            noteWrite(
                    services.workers()
                            .await(() -> edits.commit(access, deadline, cancel))
                            .orElseThrow(
                                    () -> SqlState.SERIALIZATION_FAILURE.error(
                                            "Another statement has changed rows that this transaction changes or has copied; start again")),
                    Level.DURABLE);
        } catch (TidewaterException e) {
            throw noteFailure(e);
        }
    }

    /** Gives the work the cut to read at: the one that is set, the block's, or none for the newest. */
    private <T> T atCut(Statement.Sql sql, String text, Deadline deadline, BiFunction<List<Token>, Access, T> work) {
        TransactionBlock block = session.block();
        return block == null || !session.variables().since().isEmpty()
                ? onceAtCut(sql, text, deadline, work)
                : block.withLiveCut(() -> onceAtCut(sql, text, deadline, work));
    }

    private <T> T onceAtCut(
            Statement.Sql sql, String text, Deadline deadline, BiFunction<List<Token>, Access, T> work) {
        TransactionBlock block = session.block();
        List<Token> at = cutThatIsSet(text, deadline);
        boolean atBlocksCut = block != null && at.isEmpty();
        if (block != null && atBlocksCut) {
            at = tables.concealing(text, named -> List.of(cutFor(block, named, deadline)));
        } else if (block != null) {
            block.requireReadable(tables.in(text), session.variables());
        } else if (at.isEmpty()) {
            awaitOwnWrites(text, deadline);
        }
        try {
            List<Token> cut = at;
            return block == null
                    ? work.apply(cut, session.access())
                    : block.pinnedNames.guard(session.access(), atBlocksCut, access -> work.apply(cut, access));
        } catch (TidewaterException e) {
            throw atBlocksCut
                            && e.code() == ErrorCode.INVALID_TOKEN
                            && session.variables().after().isEmpty()
                    ? TransactionBlock.outsideCut(String.valueOf(e.getMessage()))
                    : explain(e, sql);
        }
    }

    private QueryRequest request(String sql, List<@Nullable Object> parameters, List<Token> at, Deadline deadline) {
        SessionVariables variables = session.variables();
        return new QueryRequest(
                sql,
                parameters,
                variables.after(),
                at,
                false,
                variables.level(),
                deadline.remainingMillis(),
                variables.since(),
                null,
                variables.changes(),
                variables.withoutErased(),
                variables.withoutExpired());
    }

    private SqlResult execute(QueryRequest request, Access access, CompletableFuture<Void> cancel) {
        SqlResult result = services.execute(request, access, cancel);
        try {
            noteCut(result.readAt(), result.head().cut());
        } catch (RuntimeException e) {
            result.close();
            throw e;
        }
        return result;
    }

    /** @param shown what the caller may know of it */
    private void noteCut(Token cut, Token shown) {
        if (session.variables().at().isEmpty() && !session.variables().readsAtDurable()) {
            session.implicit().requireUnread(cut);
        }
        lastCut = cut.cuts().isEmpty() ? lastCut : shown;
    }

    private Token cutFor(TransactionBlock block, List<TableDefinition> named, Deadline deadline) {
        block.requireReadable(named, session.variables());
        if (!block.hasCut() && !named.isEmpty()) {
            awaitOwnWrites(_ -> true, deadline);
            List<Token> after = session.variables().after();
            List<TableDefinition> all = tables.readable();
            block.setCut(
                    CutsOfAllTables.choose(
                            (table, limit) -> services.stages()
                                    .choose(table.id(), after, List.of(), false, limit)
                                    .thenApply(Cuts.Chosen::cut),
                            all,
                            named,
                            deadline,
                            waiter(deadline)),
                    all);
        }

        return block.cutOf(named);
    }

    private void awaitOwnWrites(String sql, Deadline deadline) {
        if (ownWrites.size() > 0) {
            boolean all = ownWrites.size() > MAX_PENDING_WRITES;
            Set<Long> read = tables.idsToAwait(sql);
            awaitOwnWrites(tableId -> all || read.contains(tableId), deadline);
        }
    }

    private void awaitOwnWrites(LongPredicate tableIds, Deadline deadline) {
        ownWrites.settle(
                tableIds,
                token -> services.stages().await(List.of(token), Level.REPLICATED.label(), Access.ALL, deadline),
                waiter(deadline));
    }

    private Consumer<CompletableFuture<?>> waiter(Deadline deadline) {
        CompletableFuture<Void> cancel = session.currentWork();
        return work -> {
            Errors.whileReading(() -> withGrace(deadline).await(CompletableFuture.anyOf(work, cancel)));
            if (cancel.isDone()) {
                throw PostgresSession.cancelled();
            }
        };
    }

    private void noteWrite(Token token, Level level) {
        lastWrite = token;
        ownWrites.add(token, level);
        session.noteChange();
    }

    private TidewaterException noteFailure(TidewaterException failure) {
        Problem problem = failure.problem();
        if (problem.outcome() == Outcome.WRITTEN && problem.token() != null && problem.level() != null) {
            lastWrite = problem.token();
            ownWrites.add(problem.token(), problem.level());
        }
        return failure;
    }

    private <T extends @Nullable Object> T explaining(Statement.Sql sql, Supplier<T> work) {
        try {
            return Errors.whileReading(work);
        } catch (TidewaterException e) {
            throw explain(e, sql);
        }
    }

    private RuntimeException explain(TidewaterException failure, Statement.Sql sql) {
        // An invalid value may have met other types than the next one will.
        translations.forgetTypes();
        return failure.code() == ErrorCode.INVALID_SQL
                ? Errors.of(failure.problem(), sql.source(), sql.start())
                : failure;
    }

    private Deadline deadline() {
        return Deadline.afterMillis(session.variables().timeoutMillis());
    }

    private static Deadline withGrace(Deadline deadline) {
        return Deadline.afterMillis(deadline.remainingMillis() + GRACE_MILLIS);
    }
}
