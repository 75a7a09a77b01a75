package io.tidewater.reads.rows;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.protocol.KeyOwners;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a mirror holds: some columns of a table's rows, or a view's partial rows, to be found by one column. It says all
 * that a leader needs to know to make them from its hot rows.
 *
 * @param viewId 0 for the table's own rows
 * @param rollup what makes a view's partial rows, whose columns are its results
 * @param columns for a table, with its field IDs
 * @param keyIndex the column that rows are found by, or -1 if all lie together
 * @param timeIndex the column that follows the table's time, or -1
 * @param keepsTimeless whether rows without a time count as the latest, so that a mirror has them from whenever it starts
 * @param shard it holds only the keys of this one among {@code shardCount}
 */
public record Subject(
        long tableId,
        int schemaVersion,
        long viewId,
        @Nullable Rollup rollup,
        List<Column> columns,
        int keyIndex,
        int timeIndex,
        boolean keepsTimeless,
        int shard,
        int shardCount) {
    /** A time before all others. A mirror that starts here has every row, even those without a time. */
    public static final long ALWAYS = Long.MIN_VALUE;

    public Subject(
            long tableId,
            int schemaVersion,
            long viewId,
            @Nullable Rollup rollup,
            List<Column> columns,
            int keyIndex,
            int timeIndex,
            int shard,
            int shardCount) {
        this(tableId, schemaVersion, viewId, rollup, columns, keyIndex, timeIndex, false, shard, shardCount);
    }

    /** A key is its own word if it is a whole number, and otherwise its hash. */
    public static int shardOf(long keyWord, int shardCount) {
        return KeyOwners.shardOf(keyWord, shardCount);
    }

    public Subject inShard(int other, int count) {
        return new Subject(
                tableId, schemaVersion, viewId, rollup, columns, keyIndex, timeIndex, keepsTimeless, other, count);
    }

    /** Whether the key is of its shard. */
    public boolean hasKey(long keyWord) {
        return shardOf(keyWord, shardCount) == shard;
    }

    /** The one of so many shards that has all of this one's keys. Their number must divide this one's. */
    public Subject enclosing(int count) {
        return inShard(shard % count, count);
    }

    public Subject keepingTimeless(boolean keeps) {
        return new Subject(
                tableId, schemaVersion, viewId, rollup, columns, keyIndex, timeIndex, keeps, shard, shardCount);
    }

    public boolean hasWholeKey() {
        return keyIndex >= 0 && ColumnValues.isIntegral(columns.get(keyIndex).type());
    }

    /** SQL for whether an INTEGER or BIGINT key is {@linkplain #shardOf of} one of these shards. */
    public String shardCondition(String keySql, List<Integer> shards) {
        String list = shards.stream().map(String::valueOf).collect(Collectors.joining(", "));
        return "(%s %% %s + %<s) %% %<s %% %s IN (%s)".formatted(keySql, KeyOwners.SPREAD, shardCount, list);
    }

    /** The least value of the time column that is not before this moment. */
    public long timeOf(long micros) {
        return micros == ALWAYS ? ALWAYS : Math.ceilDiv(micros, microsPerTime());
    }

    /** A value of the time column that is about so much earlier, if there is one. */
    public long earlier(long time, long micros) {
        return time < ALWAYS / 2 ? time : time - micros / microsPerTime();
    }

    public long microsPerTime() {
        return timeIndex >= 0 && columns.get(timeIndex).type().equals(ColumnType.DATE) ? TimeUnit.DAYS.toMicros(1) : 1;
    }
}
