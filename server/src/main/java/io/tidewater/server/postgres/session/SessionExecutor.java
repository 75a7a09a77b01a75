package io.tidewater.server.postgres.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.server.postgres.statement.Lexeme;
import io.tidewater.server.postgres.statement.Statement;
import io.tidewater.server.postgres.types.BindParameters;
import io.tidewater.server.postgres.types.PostgresType;
import io.tidewater.server.postgres.types.RowEncoder;
import io.tidewater.server.postgres.types.ShownColumns;
import io.tidewater.server.postgres.wire.MemoryReservation;
import io.tidewater.server.postgres.wire.MessageReader;
import io.tidewater.server.postgres.wire.MessageWriter;
import io.tidewater.server.postgres.wire.PostgresException;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.sql.SqlService;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Describes and carries out a session's statements, and sends their results. */
public final class SessionExecutor {
    private static final List<List<Integer>> EXACT_CHANGES = List.of(
            List.of(PostgresType.INT4.oid(), PostgresType.INT8.oid()),
            List.of(PostgresType.INT4.arrayOid(), PostgresType.INT8.arrayOid()));

    private static final List<ResultColumn> WAIT_COLUMNS = RowCursor.textColumns("reached");

    private final PostgresSession session;
    private final Backend backend;
    private final MessageWriter out;
    private final MemoryReservation memory;
    private final CopyProtocol copies;
    private final PendingDelete delete;

    public SessionExecutor(PostgresSession session, MessageReader in, MessageWriter out, MemoryReservation memory) {
        this.session = session;
        this.backend = session.backend();
        this.out = out;
        this.memory = memory;
        copies = new CopyProtocol(session, in, out, memory);
        delete = new PendingDelete(session, out);
    }

    public PendingDelete delete() {
        return delete;
    }

    public PreparedQuery prepare(Statement statement, List<Integer> declaredOids) {
        boolean isPostgres = session.variables().dialect() == SqlDialect.POSTGRES;
        return new PreparedQuery(
                statement,
                isPostgres && statement instanceof Statement.Read(Statement.Sql sql)
                        ? Dialect.withInstantsOfDates(sql.text(), declaredOids)
                        : declaredOids);
    }

    /** The columns of the statement's result, if it has one, found without running it. */
    public Optional<RowEncoder> describe(PreparedQuery prepared) {
        List<ResultColumn> columns = analyze(prepared).columns();
        prepared.promised = columns;
        return columns.isEmpty() ? Optional.empty() : Optional.of(prepared.encoder(columns, List.of()));
    }

    public List<Integer> parameterOids(PreparedQuery prepared) {
        if (prepared.parameterOids == null) {
            analyze(prepared);
        }
        return Objects.requireNonNull(prepared.parameterOids);
    }

    /**
     * The types of a query's parameters in one run. Each keeps the one that the client was told, if its value has no spelling by which
     * {@link UntypedValues} could read it.
     */
    public List<Integer> oidsInRun(PreparedQuery prepared, IntPredicate isBinaryOrNull) {
        List<Integer> told = prepared.parameterOids;
        return told == null || session.variables().dialect() != SqlDialect.POSTGRES
                ? prepared.declaredOids
                : IntStream.range(0, told.size())
                        .mapToObj(index -> told.get(index) != PostgresType.TEXT.oid()
                                        && told.get(index) != PostgresType.TEXT.arrayOid()
                                        && isBinaryOrNull.test(index)
                                ? told.get(index)
                                : prepared.declaredOid(index))
                        .toList();
    }

    /**
     * A driver goes on converting its values to the types that it was once told, so it must prepare the statement again if a table has
     * changed them. A whole number stays right in a wider column.
     */
    public void requireCurrent(PreparedQuery prepared) {
        List<Integer> told = prepared.parameterOids;
        if (told == null || told.equals(prepared.declaredOids) || prepared.version == backend.version()) {
            return;
        }
        PreparedQuery fresh = new PreparedQuery(prepared.statement, prepared.declaredOids);
        List<Integer> now = parameterOids(fresh);
        for (int index = 0; index < Math.min(told.size(), now.size()); index++) {
            List<Integer> change = List.of(told.get(index), now.get(index));
            if (!told.get(index).equals(now.get(index)) && !EXACT_CHANGES.contains(change)) {
                if (prepared.promised != null) {
                    throw PostgresException.resultTypeChanged();
                }
                prepared.parameterOids = now;
            }
        }
        prepared.version = fresh.version;
    }

    /** Starts a query, which costs no more than planning it once, and never a statement that changes anything. */
    public Optional<RowEncoder> describe(Portal portal) {
        session.admit(portal.prepared.statement);
        if (portal.prepared.statement instanceof Statement.SetConfig) {
            return Optional.of(portal.prepared.encoder(RowCursor.textColumns("set_config"), portal.formats));
        }
        return rowsOf(portal).map(rows -> {
            portal.prepared.promised = rows.columns();
            return encoderOf(portal, rows);
        });
    }

    /** Sends at most {@code maxRows} if that is positive, and leaves the portal to be executed again for more. */
    public void execute(Portal portal, int maxRows) throws IOException {
        Statement statement = portal.prepared.statement;
        session.admit(statement);
        Optional<RowCursor> rows = rowsOf(portal);
        if (rows.isPresent()) {
            send(portal, rows.get(), maxRows > 0 ? maxRows : Long.MAX_VALUE);
        } else if (statement instanceof Statement.Empty) {
            out.send('I');
        } else if (portal.done) {
            throw SqlState.WRONG_STATE.error("This portal has already been run");
        } else {
            portal.done = true;
            if (!delete.defer(portal)) {
                try {
                    out.commandComplete(perform(portal));
                } catch (TidewaterException e) {
                    if (!delete.deferIfTooLarge(portal, e)) {
                        throw e;
                    }
                }
            }
        }
    }

    private SqlService.Description analyze(PreparedQuery prepared) {
        session.admit(prepared.statement);
        List<Integer> declared = prepared.declaredOids;
        long version = backend.version();
        SqlService.Description found = switch (prepared.statement) {
            case Statement.Read(Statement.Sql sql) -> backend.describe(sql, declared, true);
            case Statement.Change change -> backend.describe(change.sql(), declared, false);
            case Statement.Declare declare -> withoutRows(backend.describe(declare.query(), declared, true));
            case Statement.CopyOut copy -> withoutRows(backend.describe(copy.query(), declared, true));
            case Statement.Wait wait -> textParameters(Stream.of(wait.tokens(), wait.stage()), WAIT_COLUMNS);
            case Statement.Assign assign -> textParameters(assign.values().stream(), List.of());
            case Statement.SetConfig set ->
                textParameters(Stream.of(set.name(), set.value()), RowCursor.textColumns("set_config"));
            case Statement.Show(String name)
            when name.equals(SessionVariables.TOKEN) ->
                new SqlService.Description(List.of(), RowCursor.textColumns(name));
            case Statement.Show show ->
                new SqlService.Description(List.of(), show(show).columns());
            case Statement.Fetch fetch
            when !fetch.skip() ->
                new SqlService.Description(List.of(), cursor(fetch).columns());
            default -> new SqlService.Description(List.of(), List.of());
        };
        prepared.parameterOids = IntStream.range(
                        0, Math.max(declared.size(), found.parameters().size()))
                .mapToObj(index -> prepared.declaredOid(index) == BindParameters.UNSPECIFIED
                                && index < found.parameters().size()
                        ? BindParameters.oidOf(found.parameters().get(index))
                        : prepared.declaredOid(index))
                .toList();
        prepared.version = version;
        return new SqlService.Description(found.parameters(), ShownColumns.of(found.columns()));
    }

    private Optional<RowCursor> rowsOf(Portal portal) {
        if (portal.prepared.statement instanceof Statement.Fetch fetch && !fetch.skip()) {
            return Optional.of(cursor(fetch));
        }
        if (portal.rows == null) {
            portal.rows = switch (portal.prepared.statement) {
                case Statement.Read(Statement.Sql sql) -> backend.read(sql, portal.oids, portal.parameters);
                case Statement.Show show -> show(show);
                case Statement.Wait wait -> {
                    String stage = valueOf(wait.stage(), portal);
                    // The tokens are spelled as that setting's are.
                    backend.awaitStage(
                            session.variables()
                                    .with("tidewater.after", valueOf(wait.tokens(), portal))
                                    .after(),
                            stage);
                    yield RowCursor.of(WAIT_COLUMNS, List.of(List.of(stage)));
                }
                case Statement.SetConfig set -> {
                    String name = valueOf(set.name(), portal).toLowerCase(Locale.ROOT);
                    session.assign(name, valueOf(set.value(), portal), set.local());
                    yield RowCursor.of(RowCursor.textColumns("set_config"), List.of(List.of(session.setting(name))));
                }
                default -> null;
            };
        }
        return Optional.ofNullable(portal.rows);
    }

    private RowEncoder encoderOf(Portal portal, RowCursor rows) {
        List<Boolean> formats = portal.isSimple && portal.prepared.statement instanceof Statement.Fetch fetch
                ? List.of(session.portals().get(fetch.name()).isBinaryCursor)
                : portal.formats;
        return portal.prepared.encoder(rows.columns(), formats);
    }

    private void send(Portal portal, RowCursor rows, long maxRows) {
        Statement statement = portal.prepared.statement;
        if (portal.prepared.promised == null && portal.formats.contains(true) && !portal.prepared.hasFixedColumns()) {
            // The client reads by what it was told of an earlier statement with this text, as asyncpg does without its
            // cache.
            portal.prepared.promised = analyze(portal.prepared).columns();
        }
        if (portal.prepared.promised != null && statement instanceof Statement.Read && portal.rowsSent == 0) {
            requireAsPromised(portal, rows.columns(), portal.prepared.promised);
            rows.showAs(portal.prepared.promised);
        }
        RowEncoder encoder = encoderOf(portal, rows);
        long left = statement instanceof Statement.Fetch fetch ? fetch.count() - portal.rowsSent : Long.MAX_VALUE;
        session.resumeWork(rows.cancel());
        long sent = 0;
        for (; sent < Math.min(left, maxRows) && rows.advance(); sent++) {
            rows.send(out, 'D', body -> encoder.write(rows.vectors(), rows.row(), body));
        }
        rows.pause();
        portal.rowsSent += sent;
        if (sent == maxRows && sent < left) {
            out.send('s');
            return;
        }
        out.commandComplete(
                switch (statement) {
                    case Statement.Show _ -> "SHOW";
                    case Statement.Fetch _ -> "FETCH " + sent;
                    default -> "SELECT " + sent;
                });
    }

    /** A result may have other types than were promised because of its parameters' values, but not because a table has changed. */
    private void requireAsPromised(Portal portal, List<ResultColumn> actual, List<ResultColumn> promised) {
        if (actual.equals(promised) || areAlike(promised, actual, portal.prepared.hasFixedColumns())) {
            return;
        }
        PreparedQuery fresh = new PreparedQuery(portal.prepared.statement, portal.prepared.declaredOids);
        if (portal.prepared.hasFixedColumns()
                || !areAlike(promised, analyze(fresh).columns(), false)) {
            throw PostgresException.resultTypeChanged();
        }
    }

    private static boolean areAlike(List<ResultColumn> some, List<ResultColumn> others, boolean withScales) {
        return RowEncoder.areDescribedAlike(some, others, withScales)
                && RowCursor.namesOf(some).equals(RowCursor.namesOf(others));
    }

    /** Returns the command tag. */
    private String perform(Portal portal) throws IOException {
        Statement statement = portal.prepared.statement;
        return switch (statement) {
            case Statement.Change change -> change(change, portal);
            case Statement.CopyIn copy -> "COPY " + copies.receive(copy);
            case Statement.CopyOut copy -> "COPY " + copies.send(copy, portal);
            case Statement.Assign assign -> {
                String value = valueOf(assign, portal);
                if (assign.local() && session.block() == null) {
                    out.warning(
                            SqlState.NO_ACTIVE_TRANSACTION.error("SET LOCAL can only be used in transaction blocks"));
                }
                session.assign(assign.name(), assign.values().isEmpty() ? null : value, assign.local());
                yield assign.tag();
            }
            case Statement.Accepted(String tag) -> tag;
            case Statement.Declare declare -> declare(declare, portal);
            case Statement.Fetch move -> "MOVE " + skip(cursor(move), move.count());
            case Statement.Close(String name) -> forget(session.portals(), name, "CLOSE CURSOR");
            case Statement.Deallocate(String name) -> forget(session.statements(), name, "DEALLOCATE");
            case Statement.DiscardAll _ -> {
                if (session.block() != null || session.holdsRows()) {
                    throw SqlState.ACTIVE_TRANSACTION.error("DISCARD ALL cannot run inside a transaction block");
                }
                session.close();
                session.assign(Statement.ALL, null, false);
                yield "DISCARD ALL";
            }
            default -> steerBlock(statement);
        };
    }

    private String change(Statement.Change change, Portal portal) {
        String tag = backend.change(change, portal.prepared.declaredOids, portal.parameters);
        TransactionBlock block = session.block();
        if (block != null && !change.keyword().equals("insert")) {
            block.whatStays().map(SqlState.ACTIVE_TRANSACTION::error).ifPresent(out::warning);
        }
        return tag;
    }

    private String steerBlock(Statement statement) {
        return switch (statement) {
            case Statement.Begin(String tag, Map<String, String> modes) -> {
                TransactionBlock open = session.block();
                if (open != null && !open.isImplicit) {
                    out.warning(SqlState.ACTIVE_TRANSACTION.error("there is already a transaction in progress"));
                }
                session.begin();
                modes.forEach((name, value) -> session.assign(name, value, true));
                yield tag;
            }
            case Statement.SetModes(Map<String, String> modes, boolean forSession) -> {
                modes.forEach((name, value) ->
                        session.assign(forSession ? SessionVariables.DEFAULT + name : name, value, !forSession));

                yield "SET";
            }
            case Statement.End(boolean commit) -> {
                if (session.block() == null) {
                    out.warning(SqlState.NO_ACTIVE_TRANSACTION.error("there is no transaction in progress"));
                }
                yield session.end(commit) ? "COMMIT" : "ROLLBACK";
            }
            case Statement.Savepoint(String name) -> {
                session.save(name);
                yield "SAVEPOINT";
            }
            case Statement.Release(String name) -> {
                session.requireBlock("RELEASE").release(name);
                yield "RELEASE";
            }
            case Statement.RollbackTo(String name) -> {
                session.rollBackTo(name);
                yield "ROLLBACK";
            }
            default -> throw new IllegalStateException("Nothing carries out " + statement.getClass());
        };
    }

    private String declare(Statement.Declare declare, Portal declaring) {
        if (!declare.hold()) {
            session.requireBlock("DECLARE CURSOR");
        }
        PreparedQuery query = new PreparedQuery(new Statement.Read(declare.query()), declaring.prepared.declaredOids);
        Portal cursor = new Portal(query, declaring.parameters, List.of());
        cursor.isBinaryCursor = declare.binary();
        cursor.held = declare.hold();
        cursor.committed = session.block() == null;
        int sizeBytes = declare.query().source().getBytes(UTF_8).length;
        session.portals().put(declare.name(), cursor, memory.another(), sizeBytes);
        try {
            cursor.rows = backend.read(declare.query(), query.declaredOids, cursor.parameters);
        } catch (RuntimeException e) {
            session.portals().remove(declare.name());
            throw e;
        }
        return "DECLARE CURSOR";
    }

    private RowCursor cursor(Statement.Fetch fetch) {
        Portal cursor = session.portals().get(fetch.name());
        return Optional.of(cursor)
                .filter(portal -> portal.prepared.statement instanceof Statement.Read)
                .flatMap(this::rowsOf)
                .orElseThrow(() -> SqlState.WRONG_STATE.error("The portal \"%s\" is no query".formatted(fetch.name())));
    }

    private long skip(RowCursor rows, long count) {
        session.resumeWork(rows.cancel());
        long skipped = 0;
        while (skipped < count && rows.advance()) {
            skipped++;
        }
        rows.pause();
        return skipped;
    }

    private RowCursor show(Statement.Show show) {
        if (show.name().equals(Statement.ALL)) {
            return RowCursor.of(
                    RowCursor.textColumns("name", "setting"),
                    session.settings().entrySet().stream()
                            .map(entry -> List.of(entry.getKey(), entry.getValue()))
                            .toList());
        }
        return RowCursor.of(RowCursor.textColumns(show.name()), List.of(List.of(session.setting(show.name()))));
    }

    private static String forget(NamedObjects<?> objects, String name, String tag) {
        if (name.equals(Statement.ALL)) {
            objects.names().forEach(objects::remove);
            return tag + " ALL";
        }
        objects.get(name);
        objects.remove(name);
        return tag;
    }

    private static String valueOf(Statement.Assign assign, Portal portal) {
        return assign.values().stream().map(each -> valueOf(each, portal)).collect(Collectors.joining(", "));
    }

    private static String valueOf(Lexeme value, Portal portal) {
        if (value.kind() != Lexeme.Kind.PARAMETER) {
            return value.value();
        }
        int number = value.parameterNumber();
        Object given = number >= 1 && number <= portal.parameters.size() ? portal.parameters.get(number - 1) : null;
        if (given == null) {
            throw SqlState.INVALID_VALUE.error("The parameter %s has no value".formatted(value.value()));
        }
        return given.toString();
    }

    private static SqlService.Description withoutRows(SqlService.Description query) {
        return new SqlService.Description(query.parameters(), List.of());
    }

    private static SqlService.Description textParameters(Stream<Lexeme> values, List<ResultColumn> columns) {
        return new SqlService.Description(
                RowCursor.textColumns(values.filter(value -> value.kind() == Lexeme.Kind.PARAMETER)
                        .map(Lexeme::value)
                        .distinct()
                        .toArray(String[]::new)),
                columns);
    }
}
