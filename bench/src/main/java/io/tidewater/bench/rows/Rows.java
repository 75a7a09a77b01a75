package io.tidewater.bench.rows;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of one batch, as the checker sees them. One thread fills it again and again. */
public final class Rows {
    private final Pool pool;
    private final BatchBuilder builder;
    private long[] keys = new long[0];
    private long[] timesMicros = new long[0];
    private int[] groups = new int[0];
    private int[] versions = new int[0];
    /** For each of the first rows that are repeats, where the pool has the values of the row that it replaces. */
    private int[] replacedPoolRows = new int[0];

    private int repeatCount;
    private boolean isReplaced;
    private int count;
    private int poolOffset;
    private long dueMicros;

    /** The builder's columns are the key, the time, the group and then the pool's. */
    public Rows(Pool pool, BatchBuilder builder) {
        this.pool = pool;
        this.builder = builder;
    }

    public int count() {
        return count;
    }

    public long dueMicros() {
        return dueMicros;
    }

    public long key(int row) {
        return keys[row];
    }

    public long timeMicros(int row) {
        return timesMicros[row];
    }

    public int group(int row) {
        return groups[row];
    }

    /** Zero for a null. */
    public long measure(int row) {
        return pool.measure(poolRow(row));
    }

    /** The ranks of the row's words that are in {@link Vocabulary#sampled}, each once. */
    public int[] sampledWords(int row) {
        return pool.sampledWords(poolRow(row));
    }

    /** What {@link Pool#fingerprintSql} adds up to over these rows. */
    public long valuesFingerprint() {
        return isReplaced
                ? Arrays.stream(replacedPoolRows, 0, count)
                        .mapToLong(row -> pool.fingerprint(row, row + 1))
                        .sum()
                : pool.fingerprint(poolOffset, poolOffset + count);
    }

    /** The earlier rows that these replace, if any. They are valid until these are filled again. */
    public @Nullable Rows replaced() {
        if (repeatCount == 0) {
            return null;
        }
        Rows earlier = new Rows(pool, builder);
        earlier.keys = keys;
        earlier.timesMicros = timesMicros;
        earlier.groups = groups;
        earlier.replacedPoolRows = replacedPoolRows;
        earlier.count = repeatCount;
        earlier.dueMicros = dueMicros;
        earlier.isReplaced = true;
        return earlier;
    }

    public ColumnBatch toBatch() {
        // The batch layout is little-endian, as is every processor that Tidewater runs on.
        builder.column(0).addValues(MemorySegment.ofArray(keys), 0, count);
        builder.column(1).addValues(MemorySegment.ofArray(timesMicros), 0, count);
        builder.column(2).addValues(MemorySegment.ofArray(groups), 0, count);
        List<ColumnVector> values = pool.columns();
        for (int index = 0; index < values.size(); index++) {
            builder.column(3 + index).addRows(values.get(index), poolOffset, poolOffset + count);
        }
        if (pool.hasRepeats()) {
            builder.column(3 + values.size()).addValues(MemorySegment.ofArray(versions), 0, count);
        }
        return builder.buildForWrite();
    }

    void start(int rowCount, int fromPoolRow, long due) {
        if (keys.length < rowCount) {
            keys = new long[rowCount];
            timesMicros = new long[rowCount];
            groups = new int[rowCount];
            versions = new int[rowCount];
            replacedPoolRows = new int[rowCount];
        }
        Arrays.fill(versions, 0, repeatCount, 0);
        repeatCount = 0;
        count = rowCount;
        poolOffset = fromPoolRow;
        dueMicros = due;
    }

    int poolRow(int row) {
        return isReplaced ? replacedPoolRows[row] : poolOffset + row;
    }

    /** Repeats are the first rows, and are set in order. */
    void setRepeat(int row, int version, int replacedPoolRow) {
        versions[row] = version;
        replacedPoolRows[row] = replacedPoolRow;
        repeatCount = row + 1;
    }

    void set(int row, long key, long timeMicros, int group) {
        keys[row] = key;
        timesMicros[row] = timeMicros;
        groups[row] = group;
    }
}
