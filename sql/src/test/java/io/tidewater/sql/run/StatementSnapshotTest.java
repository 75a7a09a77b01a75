package io.tidewater.sql.run;

import static io.tidewater.spi.testing.Waiting.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Cut;
import io.tidewater.core.Floors;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.sql.testing.SqlFixture;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class StatementSnapshotTest {
    private static final long STREAMED = 1;
    private static final long EDITED = 2;

    /** A read with {@code since} was found to cross no DELETE at its first cut, and would give the rows of a later one as new. */
    @Test
    void aStatementThatHasWaitedMovesOnToNewRowsButNotPastAnEdit() {
        Map<Long, Cut> latest =
                new ConcurrentHashMap<>(Map.of(STREAMED, cut(STREAMED, 5, 1), EDITED, cut(EDITED, 5, 1)));
        Cuts cuts = (Cuts) Proxy.newProxyInstance(
                Cuts.class.getClassLoader(),
                new Class<?>[] {Cuts.class},
                (_, _, args) ->
                        CompletableFuture.completedFuture(new Cuts.Chosen(latest.get((Long) args[0]), List.of())));
        RunningQuery query =
                new RunningQuery("id", SqlFixture.request("FROM s, e", 120_000), Access.ALL, Instant.EPOCH);
        StatementSnapshot snapshot = new StatementSnapshot(
                List.of(STREAMED, EDITED), new QueryReaders(() -> cuts, null, null, null, null), 0, query);
        latest.putAll(Map.of(STREAMED, cut(STREAMED, 9, 1), EDITED, cut(EDITED, 9, 2)));

        await("it has moved on", () -> {
            snapshot.renewIfOld();
            return snapshot.cut(STREAMED).position(0) == 9;
        });

        assertThat(snapshot.cut(EDITED)).isEqualTo(cut(EDITED, 5, 1));
    }

    private static Cut cut(long tableId, long position, int edits) {
        return new Cut(tableId, new long[] {position}, 2, Floors.NONE, edits);
    }
}
