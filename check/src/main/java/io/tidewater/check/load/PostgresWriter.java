package io.tidewater.check.load;

import io.tidewater.check.client.Postgres;
import io.tidewater.check.client.Sql;
import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Event.Purpose;
import io.tidewater.check.history.Event.Read;
import io.tidewater.check.history.Event.Source;
import io.tidewater.check.history.Event.Write;
import io.tidewater.check.history.Receipt;
import io.tidewater.check.history.RecordedHistory;
import io.tidewater.core.Token;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Writes by INSERT and COPY, which have no producer and so are never sent again, and reads each write back without a
 * token.
 */
final class PostgresWriter {
    private final CheckSession session;
    private final Postgres postgres;
    private final SplittableRandom random;

    PostgresWriter(CheckSession session, SplittableRandom random) {
        this.session = session;
        this.postgres = session.newPostgres();
        this.random = random;
    }

    void step() {
        try {
            session.history.within(session.history.era(), () -> writeAndRead(session.anyNode(random)));
        } catch (RecordedHistory.EraEnded _) {
            // Nothing was sent.
        }
    }

    private void writeAndRead(String node) {
        Batch batch = session.newBatch(Batch.NO_PRODUCER, 0);
        AckLevel level = CheckSession.anyLevel(random);
        Postgres.Written written = random.nextBoolean()
                ? postgres.insert(node, level, batch.toInsert(CheckSchema.TABLE, session.keys))
                : postgres.copy(node, level, CheckSchema.TABLE, batch.toCsv(session.keys));
        Receipt receipt = receiptOf(batch, written.token());
        AckLevel reached = written.call().succeeded() ? level : null;
        Write write = new Write(
                written.call(), batch, Purpose.IN_ORDER, level, 0, Sql.TIMEOUT_MILLIS, reached, receipt, false, true);
        session.history.record(write);
        session.offer(write);
        if (receipt != null) {
            Sql.Answer own = postgres.ask(node, Sql.Question.of(CheckSchema.digests(Source.KEY, batch.id())));
            session.history.record(new Read(
                    own.call(), Source.KEY, receipt, null, false, Set.of(), Reader.digestsOf(own, Source.KEY)));
        }
    }

    private static @Nullable Receipt receiptOf(Batch batch, String token) {
        if (token.isEmpty()) {
            return null;
        }
        Token.Mark mark = Token.parse(token).marks().getFirst();
        return new Receipt(batch, mark.partition(), mark.position(), token);
    }
}
