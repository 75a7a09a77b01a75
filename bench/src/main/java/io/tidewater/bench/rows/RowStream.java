package io.tidewater.bench.rows;

import io.tidewater.bench.workload.Shard;
import io.tidewater.bench.workload.StreamSpec;
import io.tidewater.bench.workload.TableSpec;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** Gives one stream's rows their keys, groups and times. Any thread may call. */
public final class RowStream {
    private static final int STRAY = -1;

    private final TableSpec table;
    private final StreamSpec stream;
    private final Shard shard;
    private final Pool pool;
    private final int keysPerProducer;
    private final int keysPerGroup;
    /** Ranks among a producer's own keys, or {@link #STRAY}. The length is a power of two, as is that of the ages. */
    private final int[] ownRanks;

    private final long[] agesMicros;
    private final AtomicLong serial = new AtomicLong();

    public RowStream(TableSpec table, StreamSpec stream, Shard shard, Pool pool, SplittableRandom random) {
        this.table = table;
        this.stream = stream;
        this.shard = shard;
        this.pool = pool;
        keysPerProducer = Math.max(1, table.key().count() / stream.producers());
        keysPerGroup = Math.max(1, table.key().count() / table.group().count());
        double share = stream.rowsPerSecond() / table.rowsPerSecond();
        int draws = Math.min(pool.size(), 2 * Integer.highestOneBit(Math.max(512, (int) (pool.size() * share))));
        agesMicros =
                random.longs(draws, 0, Math.max(1, stream.lateMs() * 1_000)).toArray();
        ownRanks = new int[stream.keys() == StreamSpec.Keys.OWN ? draws : 0];
        Zipf ranks = new Zipf(keysPerProducer, table.key().skew());
        for (int draw = 0; draw < ownRanks.length; draw++) {
            ownRanks[draw] = random.nextDouble() < stream.stray() ? STRAY : ranks.next(random);
        }
    }

    public void fill(Rows rows, int producer, int count, long dueMicros, RandomGenerator random) {
        int offset = random.nextInt(pool.size() - count + 1);
        int mask = agesMicros.length - 1;
        int keyCount = table.key().count();
        int groupCount = table.group().count();
        int firstOwnKey = (int) ((long) producer * keyCount / stream.producers());
        int firstGroup = shard.firstGroup(table);
        boolean isSerial = stream.keys() == StreamSpec.Keys.SERIAL;
        long firstSerial = isSerial ? serial.getAndAdd(count) : 0;
        long intervalMicros = stream.intervalMs() * 1_000;
        rows.start(count, offset, dueMicros);
        for (int row = 0; row < count; row++) {
            int draw = (offset + row) & mask;
            int rank = ownRanks.length == 0 ? STRAY : ownRanks[draw];
            int local = rank == STRAY ? pool.key(offset + row) : firstOwnKey + rank;
            long key = isSerial
                    ? (firstSerial + row) * shard.count() + shard.index()
                    : (long) shard.index() * keyCount + local;
            long time = pool.timeNear(dueMicros - agesMicros[draw]);
            rows.set(
                    row,
                    key,
                    intervalMicros == 0 ? time : time - time % intervalMicros,
                    firstGroup + Math.min(groupCount - 1, local / keysPerGroup));
        }
    }
}
