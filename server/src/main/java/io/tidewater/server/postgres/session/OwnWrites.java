package io.tidewater.server.postgres.session;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;

/**
 * The writes that a connection's next read must wait for. Every fresh cut holds all that is replicated, so these are
 * only the ones that were acknowledged as accepted. Positions merge within an epoch alone: a later epoch says nothing
 * about whether an earlier one's last rows survived.
 */
final class OwnWrites {
    private record Key(long tableId, int partition, int epoch) {}

    private final Map<Key, Long> pending = new HashMap<>();

    void add(Token token, Level reached) {
        if (reached == Level.ACCEPTED) {
            token.marks()
                    .forEach(mark -> pending.merge(
                            new Key(mark.tableId(), mark.partition(), Position.epoch(mark.position())),
                            mark.position(),
                            Math::max));
        }
    }

    int size() {
        return pending.size();
    }

    /**
     * Returns once the writes to the chosen tables are replicated. A lost write fails this once, and is then forgotten;
     * so is, in silence, one whose table has been dropped.
     */
    void settle(
            LongPredicate tables,
            Function<Token, CompletableFuture<Void>> whenReplicated,
            Consumer<CompletableFuture<?>> await) {
        Map<Key, CompletableFuture<Void>> waits = new HashMap<>();
        pending.forEach((key, position) -> {
            if (tables.test(key.tableId())) {
                waits.put(key, whenReplicated.apply(Token.of(key.tableId(), key.partition(), position)));
            }
        });
        waits.forEach((key, wait) -> {
            try {
                await.accept(wait);
                pending.remove(key);
            } catch (TidewaterException e) {
                boolean dropped = e.code() == ErrorCode.INVALID_TOKEN || e.code() == ErrorCode.NOT_FOUND;
                if (dropped || e.code() == ErrorCode.POSITION_LOST) {
                    pending.remove(key);
                }
                if (!dropped) {
                    throw e;
                }
            }
        });
    }
}
