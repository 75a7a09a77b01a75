package io.tidewater.client;

import io.tidewater.core.protocol.KeyOwners;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the node that has a frequent lookup's key in memory, which saves a hop between nodes. It reads no clock, and one thread owns it. */
final class KeyRouter {
    private static final int MAX_STATEMENTS = 64;

    /** It asks about a statement at most this often, and once for so many reads. */
    private static final long ASK_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int READS_PER_ASK = 16;

    private static final class Statement {
        volatile KeyOwners owners = KeyOwners.NONE;
        long reads;
        long askedNanos;

        Statement(long askedNanos) {
            this.askedNanos = askedNanos;
        }
    }

    private final Function<Query, CompletableFuture<KeyOwners>> ask;
    private final NodeHealth health;
    private final Map<String, Statement> statements = new HashMap<>();

    KeyRouter(Function<Query, CompletableFuture<KeyOwners>> ask, NodeHealth health) {
        this.ask = ask;
        this.health = health;
    }

    /** Null if no owner is known that answers. */
    @Nullable
    String ownerFor(Query query, long nowNanos) {
        if (query.params().isEmpty()) {
            return null;
        }
        if (statements.size() > MAX_STATEMENTS) {
            statements.clear();
        }
        Statement statement = statements.computeIfAbsent(query.sql(), _ -> new Statement(nowNanos));
        if (++statement.reads >= READS_PER_ASK && nowNanos - statement.askedNanos >= ASK_NANOS) {
            statement.reads = 0;
            statement.askedNanos = nowNanos;
            ask.apply(query).exceptionally(_ -> KeyOwners.NONE).thenAccept(owners -> statement.owners = owners);
        }
        List<String> owners = statement.owners.addressesFor(query.params());
        int first = ThreadLocalRandom.current().nextInt(Math.max(1, owners.size()));
        for (int tried = 0; tried < owners.size(); tried++) {
            String owner = owners.get((first + tried) % owners.size());
            if (!health.isSuspect(owner)) {
                return owner;
            }
        }
        return null;
    }
}
