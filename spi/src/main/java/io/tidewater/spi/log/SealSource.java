package io.tidewater.spi.log;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** The log's side of the handoff. Any thread may call, and nothing here blocks. */
public interface SealSource {
    /**
     * About the most that one seal takes. A record is never cut, so one with more rows than this is sealed alone.
     *
     * @param records each takes heap until it is in a file, however small it is
     * @param rows each has a cell in every column of the file, however few columns its batch has
     * @param partitions it takes nothing of the others
     */
    record Limit(long bytes, long records, long rows, IntPredicate partitions) {
        public Limit(long bytes, long records, long rows) {
            this(bytes, records, rows, _ -> true);
        }

        public static Limit ofBytes(long bytes) {
            return new Limit(bytes, Long.MAX_VALUE, Long.MAX_VALUE);
        }
    }

    /**
     * Takes the replicated records that follow the given marks, in the partitions that this node leads, up to the limit
     * in all and fairly among partitions. A partition without a mark, or whose mark is below the durable
     * end that the log knows, starts at that end.
     */
    CompletableFuture<UnsealedRecords> unsealed(long tableId, Map<Integer, LogMark> after, Limit limit);

    default CompletableFuture<UnsealedRecords> unsealed(long tableId, Map<Integer, LogMark> after, long maxBytes) {
        return unsealed(tableId, after, Limit.ofBytes(maxBytes));
    }

    /** Bytes of this table's replicated rows that are not durable yet, in the partitions that this node leads. */
    default long backlogBytes(long tableId) {
        return backlogBytes(tableId, _ -> true);
    }

    /** The same for only some of those partitions. */
    long backlogBytes(long tableId, IntPredicate partitions);

    /** The share of the tightest budget for rows that are not yet durable that is in use, from 0 to 1. */
    double pressure();

    /**
     * Says that the catalog holds all records up to these marks, by partition. The log passes that on to its followers,
     * and trims. Marks never lower what it knows.
     */
    void markDurable(long tableId, List<LogMark> ends);
}
