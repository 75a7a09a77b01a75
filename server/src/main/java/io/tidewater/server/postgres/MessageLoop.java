package io.tidewater.server.postgres;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.server.postgres.session.Portal;
import io.tidewater.server.postgres.session.PostgresSession;
import io.tidewater.server.postgres.session.PreparedQuery;
import io.tidewater.server.postgres.session.SessionExecutor;
import io.tidewater.server.postgres.statement.Statement;
import io.tidewater.server.postgres.statement.StatementParser;
import io.tidewater.server.postgres.types.ArrayParameters;
import io.tidewater.server.postgres.types.BindParameters;
import io.tidewater.server.postgres.types.RowEncoder;
import io.tidewater.server.postgres.wire.FrontendMessage;
import io.tidewater.server.postgres.wire.MemoryReservation;
import io.tidewater.server.postgres.wire.MessageReader;
import io.tidewater.server.postgres.wire.MessageWriter;
import io.tidewater.server.postgres.wire.PostgresException;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.server.service.OpenCalls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers a logged-in client's messages, one at a time, until it leaves. */
final class MessageLoop {
    private static final Logger LOG = LoggerFactory.getLogger(MessageLoop.class);

    private final PostgresSession session;
    private final MessageReader in;
    private final MessageWriter out;
    private final MemoryReservation memory;
    private final SessionExecutor executor;
    private final OpenCalls calls;

    /** From a request's first message until the session is ready outside a block. */
    private boolean inCall;

    /** After an error in an extended query, all is ignored up to the next Sync. */
    private boolean skipping;

    MessageLoop(
            PostgresSession session, MessageReader in, MessageWriter out, MemoryReservation memory, OpenCalls calls) {
        this.calls = calls;
        this.session = session;
        this.in = in;
        this.out = out;
        this.memory = memory;
        executor = new SessionExecutor(session, in, out, memory);
    }

    /** A {@link PostgresException} from here ends the connection. */
    void run() throws IOException {
        try {
            answerAll();
        } finally {
            endCall();
        }
    }

    private void beginCall() {
        if (!inCall) {
            inCall = true;
            calls.begin();
            if (calls.isClosed()) {
                throw SqlState.ADMIN_SHUTDOWN.error("This node is stopping; connect to another");
            }
        }
    }

    private void endCall() {
        if (inCall) {
            inCall = false;
            calls.end();
        }
    }

    private void answerAll() throws IOException {
        ready();
        while (true) {
            try {
                FrontendMessage message = in.next();
                if (message.type() == 'X') {
                    return;
                }
                beginCall();
                if (!skipping || message.type() == 'S') {
                    answer(message);
                }
            } catch (UncheckedIOException e) {
                throw e.getCause();
            } catch (RuntimeException e) {
                report(e);
            }
        }
    }

    private void answer(FrontendMessage message) throws IOException {
        if (executor.delete().isWaiting() && !mayFollowDelete(message)) {
            executor.delete().holdOrRefuse();
        }
        switch (message.type()) {
            case 'Q' -> query(message);
            case 'P' -> parse(message);
            case 'B' -> bind(message);
            case 'D' -> describe(message);
            case 'E' -> execute(message);
            case 'C' -> close(message);
            case 'H' -> out.flush();
            case 'S' -> sync();
            case 'F' -> throw SqlState.NOT_SUPPORTED.error("The function call message is not supported");
            case 'd', 'c', 'f' -> {
                // What is left of a COPY that has failed.
            }
            default -> throw new ProtocolException("No message has the type " + (int) message.type());
        }
    }

    /** Some drivers put a Close or a Flush before each Sync. One that sends no more after its Flush waits for the DELETE's answer. */
    private boolean mayFollowDelete(FrontendMessage message) throws IOException {
        return message.type() == 'S' || message.type() == 'C' || (message.type() == 'H' && in.hasMore());
    }

    private void report(RuntimeException failure) {
        if (in.lastRequestType() == 'd') {
            return;
        }
        executor.delete().drop();
        if (!(failure instanceof PostgresException)
                && TidewaterException.from(failure).code() == ErrorCode.INTERNAL) {
            LOG.error("A PostgreSQL statement failed unexpectedly", failure);
        }
        PostgresException error = session.fail(failure);
        if (error.state() == SqlState.INVALID_AUTHORIZATION || error.state() == SqlState.ADMIN_SHUTDOWN) {
            throw error;
        }
        if (skipping) {
            return;
        }
        out.error(error);
        if ("QFS".indexOf(in.lastRequestType()) >= 0) {
            ready();
        } else {
            skipping = true;
            out.flush();
        }
    }

    private void sync() {
        skipping = false;
        executor.delete().run();
        session.sync();
        ready();
    }

    private void ready() {
        skipping = false;
        char status = session.endRequest();
        session.reportSettings((name, value) ->
                out.send('S', body -> MessageWriter.writeString(MessageWriter.writeString(body, name), value)));
        out.send('Z', body -> body.writeByte(status));
        out.flush();
        if (status == 'I') {
            endCall();
        }
    }

    /** As in PostgreSQL, it leaves no unnamed statement or portal behind, whether it fails or not. */
    private void query(FrontendMessage message) throws IOException {
        session.statements().remove("");
        try {
            String text = message.string();
            message.end();
            runSimple(StatementParser.parse(text));
        } finally {
            session.portals().remove("");
        }
        sync();
    }

    private void runSimple(List<Statement> statements) throws IOException {
        session.holdUntilSync(false);
        int done = 0;
        for (Statement statement : statements) {
            Portal portal = Portal.ofSimple(statement);
            session.portals().put("", portal, memory.another(), 0);
            executor.describe(portal).ifPresent(rows -> out.send('T', rows::describe));
            executor.execute(portal, 0);
            session.noteProgress(++done, statements.size());
        }
    }

    private void parse(FrontendMessage message) {
        String name = message.string();
        if (name.isEmpty()) {
            // Else a Bind after a failed Parse would run the statement before it.
            session.statements().remove(name);
        }
        List<Statement> statements = StatementParser.parse(message.string());
        List<Integer> oids = message.list(() -> BindParameters.declaredOid(message.integer()));
        message.end();
        if (statements.size() > 1) {
            throw SqlState.SYNTAX_ERROR.error("A prepared statement cannot hold several statements");
        }
        PreparedQuery prepared = executor.prepare(statements.getFirst(), oids);
        session.statements().put(name, prepared, memory.another(), message.sizeBytes());
        out.send('1');
    }

    private void bind(FrontendMessage message) {
        String name = message.string();
        if (name.isEmpty()) {
            session.portals().remove(name);
        }
        PreparedQuery prepared = session.statements().get(message.string());
        List<Boolean> formats = formats(message);
        List<Optional<ByteBuffer>> values = message.list(() -> Optional.ofNullable(message.value()));
        List<Boolean> resultFormats = formats(message);
        message.end();
        executor.requireCurrent(prepared);
        boolean[] binary = RowEncoder.spread(formats, values.size());
        List<@Nullable Object> parameters = new ArrayList<>();
        long elements = 0;
        for (Optional<ByteBuffer> value : values) {
            int index = parameters.size();
            parameters.add(value.map(bytes -> BindParameters.read(
                            bytes, binary[index], prepared.declaredOid(index), () -> inferredOid(prepared, index)))
                    .orElse(null));
            elements += parameters.getLast() instanceof List<?> array ? array.size() : 0;
            ArrayParameters.requireFew(elements);
        }
        List<Integer> oids = executor.oidsInRun(
                prepared, index -> index < binary.length && (binary[index] || parameters.get(index) == null));
        session.portals()
                .put(
                        name,
                        new Portal(prepared, oids, parameters, resultFormats),
                        memory.another(),
                        message.sizeBytes());
        out.send('2');
    }

    private int inferredOid(PreparedQuery prepared, int index) {
        List<Integer> oids = executor.parameterOids(prepared);
        if (index >= oids.size()) {
            throw SqlState.PROTOCOL_VIOLATION.error("Bind has more values than the statement has parameters");
        }
        return oids.get(index);
    }

    private void describe(FrontendMessage message) {
        boolean ofStatement = namesStatement(message);
        String name = message.string();
        message.end();
        Optional<RowEncoder> rows;
        if (ofStatement) {
            PreparedQuery prepared = session.statements().get(name);
            rows = executor.describe(prepared);
            List<Integer> oids = executor.parameterOids(prepared);
            out.send('t', body -> {
                body.writeShort(oids.size());
                oids.forEach(body::writeInt);
            });
        } else {
            // Describing a read begins it.
            session.holdUntilSync(true);
            rows = executor.describe(session.portals().get(name));
        }
        rows.ifPresentOrElse(encoder -> out.send('T', encoder::describe), () -> out.send('n'));
    }

    private void execute(FrontendMessage message) throws IOException {
        Portal portal = session.portals().get(message.string());
        int maxRows = message.integer();
        message.end();
        session.holdUntilSync(true);
        executor.execute(portal, maxRows);
    }

    private void close(FrontendMessage message) {
        (namesStatement(message) ? session.statements() : session.portals()).remove(message.string());
        message.end();
        executor.delete().confirmClose();
    }

    private static boolean namesStatement(FrontendMessage message) {
        char kind = message.letter();
        if (kind != 'S' && kind != 'P') {
            throw SqlState.PROTOCOL_VIOLATION.error("A message names neither a statement nor a portal");
        }
        return kind == 'S';
    }

    /** True stands for binary. */
    private static List<Boolean> formats(FrontendMessage message) {
        return message.list(() -> {
            int code = message.unsignedShort();
            if (code > 1) {
                throw SqlState.PROTOCOL_VIOLATION.error("No format has the code " + code);
            }
            return code == 1;
        });
    }
}
