package io.tidewater.bench;

import io.tidewater.bench.workload.Shard;
import io.tidewater.bench.workload.TableSpec;
import io.tidewater.bench.workload.Workload;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.function.BooleanSupplier;

/**
 * Creates and drops the tables of a run. Checking needs empty tables and a run must harm nothing, so where a name is
 * taken the run's names all get a suffix from its seed.
 */
final class Tables {
    private static final long SHARD_PATIENCE_MILLIS = 600_000;
    private static final long POLL_MILLIS = 100;

    private final TidewaterClient client;
    private final Shard shard;
    private final String suffix;
    /** Has a row for each shard at each meeting. It is created last, so it also shows that the others are there. */
    private final String rollCall;

    private int meetings;

    Tables(TidewaterClient client, Shard shard, long seed) {
        this.client = client;
        this.shard = shard;
        this.suffix = "_" + Long.toUnsignedString(seed);
        this.rollCall = "bench_shards" + suffix;
    }

    /** Returns the workload with the names that its tables got. */
    Workload create(Workload wanted) throws InterruptedException {
        boolean plain = shard.count() == 1 && wanted.tables().stream().noneMatch(table -> exists(table.name()));
        Workload workload = plain ? wanted : wanted.withSuffix(suffix);
        if (shard.index() == 0) {
            workload.tables().forEach(table -> table.createStatements().forEach(this::execute));
            if (shard.count() > 1) {
                execute("CREATE TABLE %s (shard INTEGER) WITH (partitions = 1)".formatted(rollCall));
            }
        } else {
            await(() -> exists(rollCall), "Shard 1 has not created the tables; give every shard the same seed");
        }
        return workload;
    }

    /** Returns when every shard has called this as often. */
    void meetOtherShards() throws InterruptedException {
        if (shard.count() > 1) {
            execute("INSERT INTO %s VALUES (%s)".formatted(rollCall, shard.index()));
            long expected = (long) shard.count() * ++meetings;
            String count = "SELECT count(*) FROM " + rollCall;
            await(() -> client.query(count).toList().getFirst().getLong(0) >= expected, "Not all shards have started");
        }
    }

    void drop(Workload workload) {
        workload.tables().stream().map(TableSpec::dropStatements).forEach(list -> list.forEach(this::execute));
    }

    private void execute(String sql) {
        client.query(sql).close();
    }

    private boolean exists(String table) {
        try {
            client.table(table);
            return true;
        } catch (TidewaterException e) {
            if (e.code() == ErrorCode.NOT_FOUND) {
                return false;
            }
            throw e;
        }
    }

    private static void await(BooleanSupplier condition, String otherwise) throws InterruptedException {
        Deadline deadline = Deadline.afterMillis(SHARD_PATIENCE_MILLIS);
        while (!condition.getAsBoolean()) {
            if (deadline.hasPassed()) {
                throw new TidewaterException(ErrorCode.TIMEOUT, otherwise);
            }
            Thread.sleep(POLL_MILLIS);
        }
    }
}
