package io.tidewater.server.postgres.session;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.server.postgres.copy.CopyEncoder;
import io.tidewater.server.postgres.copy.CopyFormat;
import io.tidewater.server.postgres.copy.CopyRows;
import io.tidewater.server.postgres.statement.Statement;
import io.tidewater.server.postgres.types.RowEncoder;
import io.tidewater.server.postgres.wire.FrontendMessage;
import io.tidewater.server.postgres.wire.MemoryReservation;
import io.tidewater.server.postgres.wire.MessageReader;
import io.tidewater.server.postgres.wire.MessageWriter;
import io.tidewater.server.postgres.wire.PostgresException;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The exchanges of COPY, in both directions. Each returns the number of rows. */
final class CopyProtocol {
    private final PostgresSession session;
    private final MessageReader in;
    private final MessageWriter out;
    private final MemoryReservation memory;

    CopyProtocol(PostgresSession session, MessageReader in, MessageWriter out, MemoryReservation memory) {
        this.session = session;
        this.in = in;
        this.out = out;
        this.memory = memory;
    }

    /** Writes nothing until the client has ended the data, and then all of it as one batch. */
    long receive(Statement.CopyIn copy) throws IOException {
        Deadline deadline = Deadline.afterMillis(session.timeoutMillis());
        CopyFormat format = CopyFormat.of(copy.options());
        TableDefinition table = session.backend().tableToWrite(copy.table());
        try (MemoryReservation held = memory.another()) {
            Optional<ColumnBatch> batch =
                    collect(CopyRows.of(table.schema(), copy.columns(), format, held::resize), format, deadline);
            batch.ifPresent(whole -> {
                // The decoder is gone, and a block needs its room.
                held.resize(whole.sizeBytes());
                session.backend().write(table, whole);
            });
            return batch.map(ColumnBatch::rowCount).orElse(0);
        }
    }

    long send(Statement.CopyOut copy, Portal portal) {
        CopyFormat format = CopyFormat.of(copy.options());
        RowCursor rows = session.backend().read(copy.query(), portal.prepared.declaredOids, portal.parameters);
        try {
            begin('H', format, rows.columns().size());
            long count = format.binary() ? sendBinary(rows) : sendText(rows, new CopyEncoder(format));
            out.send('c');
            return count;
        } finally {
            rows.close();
        }
    }

    private long sendText(RowCursor rows, CopyEncoder encoder) {
        if (encoder.hasHeader()) {
            out.send('d', body -> encoder.writeHeader(rows.columns(), body));
        }
        RowEncoder texts = new RowEncoder(rows.columns(), List.of(), true);
        long count = 0;
        for (; rows.advance(); count++) {
            rows.send(out, 'd', body -> encoder.write(texts, rows.vectors(), rows.row(), body));
        }
        return count;
    }

    /** A row is laid out as a DataRow is. Drivers count on the header sharing a message with what follows it, as in PostgreSQL. */
    private long sendBinary(RowCursor rows) {
        RowEncoder encoder = new RowEncoder(rows.columns(), List.of(true), true);
        long count = 0;
        for (; rows.advance(); count++) {
            boolean isFirst = count == 0;
            rows.send(
                    out,
                    'd',
                    body -> encoder.write(rows.vectors(), rows.row(), CopyFormat.withBinaryHeader(body, isFirst)));
        }
        boolean isEmpty = count == 0;
        out.send('d', body -> CopyFormat.withBinaryHeader(body, isEmpty).writeShort(-1));
        return count;
    }

    private Optional<ColumnBatch> collect(CopyRows rows, CopyFormat format, Deadline deadline) throws IOException {
        begin('G', format, rows.columnCount());
        out.flush();
        try {
            while (true) {
                FrontendMessage message = in.nextOfCopy(silentMillis -> requireWanted(deadline, silentMillis));
                requireWanted(deadline, 0);
                switch (message.type()) {
                    case 'd' -> rows.add(message.rest());
                    case 'c' -> {
                        return rows.finish();
                    }
                    case 'f' -> throw SqlState.CANCELLED.error("COPY from stdin failed: " + message.string());
                    case 'H', 'S' -> {
                        // Clients send these before they know that their statement was a COPY.
                    }
                    default -> throw SqlState.PROTOCOL_VIOLATION.error("Expected the data of a COPY");
                }
            }
        } catch (TidewaterException e) {
            throw e.problem().withOutcome(Outcome.NOT_WRITTEN).toException();
        } catch (PostgresException e) {
            throw e.withDetail("This statement wrote nothing.");
        }
    }

    private void requireWanted(Deadline deadline, long silentMillis) {
        if (session.currentWork().isDone()) {
            throw PostgresSession.cancelled();
        }
        if (deadline.hasPassed()) {
            throw new TidewaterException(ErrorCode.TIMEOUT, "The COPY did not end within statement_timeout");
        }
        if (silentMillis >= 2 * in.pauseMillis() && memory.connectionHoldsMuch()) {
            throw new TidewaterException(
                    ErrorCode.TIMEOUT,
                    String.format(Locale.ROOT, "The COPY holds many rows, and no more came for %,d ms", silentMillis));
        }
    }

    private void begin(char type, CopyFormat format, int columnCount) {
        int code = format.binary() ? 1 : 0;
        out.send(type, body -> {
            body.writeByte(code).writeShort(columnCount);
            for (int column = 0; column < columnCount; column++) {
                body.writeShort(code);
            }
        });
    }
}
