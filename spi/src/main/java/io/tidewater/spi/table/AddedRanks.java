package io.tidewater.spi.table;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How added rows rank among those of their key and version. Rows rank by their <em>log</em>, and within it by when they came. An added row
 * came just after its edit's basis. Its log is the highest of the rows of its key and version that came before it, or else the first. So
 * it beats all those, and loses to just the later rows that would have beaten them too. Rows from below {@link #LEVEL} are in the last log.
 *
 * <p>That makes the log of an added row depend on other rows, so it <em>floats</em>. Whoever ranks it must have all rows of its key up to
 * its edit's basis, or their winner. One thread uses an instance. See docs/internals/edits.md.
 */
public final class AddedRanks {
    public static final int LEVEL = 8;

    private final AddedSteps ofLastLog;
    /** Each has an i32 for where each log's steps start, one for where the last ones end, and then the steps. */
    private final List<ByteBuffer> ofOtherLogs;

    private final List<Edit> recent;
    private final long floatsAfter;
    private final int lastLog;
    private final Map<Integer, AddedSteps> opened = new HashMap<>();

    private AddedRanks(EditLog log, Function<DeletedPositions, ByteBuffer> reader, int logs) {
        lastLog = logs - 1;
        ofLastLog = AddedSteps.of(stored(log, EditLog.Run::ranks, reader), log.recent(), lastLog);
        ofOtherLogs = stored(log, EditLog.Run::otherRanks, reader)
                .map(ByteBuffer::slice)
                .toList();
        recent = log.recent().stream()
                .filter(edit -> edit.added().floatsAfter() != null)
                .toList();
        floatsAfter = Objects.requireNonNullElse(log.added().floatsAfter(), Long.MAX_VALUE);
    }

    /** Those of a log's runs and recent edits, in a table of so many partitions. It needs no page. */
    public static AddedRanks of(EditLog log, Function<DeletedPositions, ByteBuffer> reader, int logs) {
        return new AddedRanks(log, reader, logs);
    }

    public static AddedRanks none(int logs) {
        return of(EditLog.EMPTY, _ -> ByteBuffer.allocate(0), logs);
    }

    private static Stream<ByteBuffer> stored(
            EditLog log,
            Function<EditLog.Run, @Nullable DeletedPositions> part,
            Function<DeletedPositions, ByteBuffer> reader) {
        return log.runs().stream()
                .flatMap(run -> Stream.ofNullable(part.apply(run)))
                .map(reader);
    }

    public boolean canFloat() {
        return floatsAfter < Long.MAX_VALUE;
    }

    /** The added rows beyond this position float. */
    public long floatsAfter() {
        return floatsAfter;
    }

    /** A row's log, or for one that floats the least that it can have. */
    public int leastLogOf(int partition, long position) {
        return partition <= lastLog ? partition : position <= floatsAfter ? lastLog : 0;
    }

    /** The last added row that had come when this row did, which may be the row itself. */
    public long turnOf(int partition, long position) {
        return partition <= lastLog ? stepsOf(partition).addedBefore(position) : position;
    }

    /** Only those of the last log know of the rows that do not float. */
    public AddedSteps stepsOf(int log) {
        return log == lastLog
                ? ofLastLog
                : opened.computeIfAbsent(
                        log, _ -> AddedSteps.of(ofOtherLogs.stream().map(all -> partOf(all, log)), recent, log));
    }

    private static ByteBuffer partOf(ByteBuffer all, int log) {
        int start = all.getInt(Integer.BYTES * log);
        return all.slice(start, all.getInt(Integer.BYTES * (log + 1)) - start);
    }

    /** For {@link EditLog.Run#ranks}. */
    public byte[] lastLogToBytes() {
        return ofLastLog.toBytes();
    }

    /** For {@link EditLog.Run#otherRanks}. Null if no row floats. */
    public byte @Nullable [] otherLogsToBytes() {
        if (ofOtherLogs.isEmpty() && recent.isEmpty()) {
            return null;
        }
        List<byte[]> parts = IntStream.range(0, lastLog)
                .mapToObj(log -> stepsOf(log).toBytes())
                .toList();
        int start = Integer.BYTES * (lastLog + 1);
        ByteBuffer all = ByteBuffer.allocate(
                start + parts.stream().mapToInt(part -> part.length).sum());
        for (byte[] part : parts) {
            all.putInt(start);
            start += part.length;
        }
        all.putInt(start);
        parts.forEach(all::put);
        return all.array();
    }
}
