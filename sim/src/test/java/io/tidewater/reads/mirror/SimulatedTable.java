package io.tidewater.reads.mirror;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.reads.mirror.PullProtocol.Part;
import io.tidewater.reads.mirror.PullProtocol.Result;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.stage.ProvedPositions;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A table's replicated rows, and replicas that answer pulls of them by the real {@link PullLimit} and {@link SharedPasses}. An entry is a row's number. */
final class SimulatedTable {
    static final int PARTITIONS = 9;
    static final int SHARDS = 3;
    static final int BATCH_ROWS = 4;
    static final int TIMES = 3;
    static final long INCARNATION = 1;

    /** Two seconds of a leader's rows, like the real limits in a surge. */
    private static final int MAX_PASS_ROWS = 2_000;

    static final List<String> NODES = List.of("a", "b", "c", "d");

    record Row(int number, int shard, long time, int schemaVersion) {}

    private record Replica(PullBuffer.Budget budget, Map<HubFeed.Key, SharedPasses> passes) {}

    private final Random random;
    private final List<NavigableMap<Long, Row>> logs = Stream.<NavigableMap<Long, Row>>generate(TreeMap::new)
            .limit(PARTITIONS)
            .toList();
    private final Map<String, Replica> replicas = new HashMap<>();

    int rowCount;
    long rowsRead;

    final long[] replicated = new long[PARTITIONS];
    final BitSet lostRows = new BitSet();
    List<Assignment> assignments;
    int schemaVersion = 1;

    /** Whether replicas cut answers short, and leave partitions unproved. */
    boolean isFickle;

    SimulatedTable(Random random) {
        this.random = random;
        assignments = IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> place(1, partition))
                .toList();
        Arrays.fill(replicated, Position.of(1, 0));
    }

    EncodedSubject encodedSubject(int shard) {
        List<Column> columns = List.of(new Column(3, "k", ColumnType.BIGINT, true));
        return EncodedSubject.of(new Subject(1, schemaVersion, 0, null, columns, 0, -1, shard, SHARDS));
    }

    void write() {
        int partition = random.nextInt(PARTITIONS);
        for (int row = 0; row < BATCH_ROWS; row++) {
            logs.get(partition)
                    .put(
                            ++replicated[partition],
                            new Row(rowCount++, random.nextInt(SHARDS), random.nextInt(TIMES), schemaVersion));
        }
    }

    /** Starts a new epoch. An operator's recovery also loses the last batch. */
    void changeLeader(boolean losesRows) {
        int partition = random.nextInt(PARTITIONS);
        if (losesRows && Position.index(replicated[partition]) > 0) {
            NavigableMap<Long, Row> lost = logs.get(partition).tailMap(replicated[partition] - BATCH_ROWS, false);
            lost.values().forEach(row -> lostRows.set(row.number()));
            lost.clear();
        }
        int epoch = assignments.get(partition).epoch() + 1;
        assignments = new ArrayList<>(assignments);
        assignments.set(partition, place(epoch, random.nextInt(NODES.size())));
        replicated[partition] = Position.of(epoch, 0);
    }

    Iterable<Row> rows(int partition, long after, long through) {
        return logs.get(partition).subMap(after, false, through, true).values();
    }

    boolean hasSurvived(int partition, long position) {
        return Position.index(position) == 0 || logs.get(partition).containsKey(position);
    }

    List<Result> answer(HubFeed.Request request, long bufferBytes, long nowNanos) {
        long[] positions = new long[PARTITIONS];
        Arrays.setAll(
                positions,
                partition -> assignments
                                        .get(partition)
                                        .leader()
                                        .equals(request.source().leader())
                                && !(isFickle && random.nextInt(30) == 0)
                        ? replicated[partition]
                        : ProvedPositions.UNPROVED);
        Replica replica = replicas.computeIfAbsent(
                request.source().node(), _ -> new Replica(new PullBuffer.Budget(bufferBytes), new HashMap<>()));
        List<Part> parts = request.items().stream().map(HubFeed.Item::part).toList();
        Result[] results = new Result[parts.size()];
        SharedPasses.Call call = new SharedPasses.Call(parts);
        for (int index = call.next(); index >= 0; index = call.next()) {
            Part part = parts.get(index);
            HubFeed.Key key = SharedPasses.keyOf(part);
            try {
                PullLimit limit = PullLimit.of(
                        part,
                        new ProvedPositions(positions, schemaVersion),
                        INCARNATION,
                        request.source().isLeader());
                if (!limit.mustHaveSurvived().stream()
                        .allMatch(mark -> hasSurvived(mark.partition(), mark.position()))) {
                    throw new TidewaterException(ErrorCode.POSITION_LOST, "The position was lost");
                }
                results[index] = Result.of(replica.passes()
                        .computeIfAbsent(key, _ -> new SharedPasses(PARTITIONS, replica.budget(), nowNanos))
                        .answer(part, limit, call, (wanted, since) -> read(wanted, since, key), nowNanos));
            } catch (TidewaterException e) {
                results[index] = Result.failed(e);
            }
        }
        return List.of(results);
    }

    private SharedPasses.Pass read(PositionRanges wanted, long since, HubFeed.Key key) {
        boolean isWhole = !isFickle || random.nextInt(10) > 0;
        PositionRanges.Builder covered = new PositionRanges.Builder();
        List<ByteArrayOutputStream> byShard = Stream.generate(ByteArrayOutputStream::new)
                .limit(key.shardCount())
                .toList();
        for (int range = 0; range < wanted.size(); range++) {
            int partition = wanted.partition(range);
            long after = wanted.after(range);
            long through = wanted.through(range);
            if (!isWhole) {
                List<Long> ends = new ArrayList<>(
                        logs.get(partition).subMap(after, false, through, true).keySet());
                ends.add(range == 0 ? through : after);
                through = ends.get(random.nextInt(ends.size()));
            }
            if (!isFickle && Position.epoch(after) == Position.epoch(through)) {
                through = Math.min(through, after + MAX_PASS_ROWS / wanted.size());
            }
            covered.add(partition, after, through);
            for (Row row : rows(partition, after, through)) {
                rowsRead++;
                if (row.time() >= since) {
                    byShard.get(row.shard() % key.shardCount())
                            .writeBytes(ByteBuffer.allocate(Integer.BYTES)
                                    .putInt(row.number())
                                    .array());
                }
            }
        }
        return new SharedPasses.Pass(
                covered.build(),
                since,
                byShard.stream().map(ByteArrayOutputStream::toByteArray).toList());
    }

    private static Assignment place(int epoch, int first) {
        List<String> replicas = IntStream.range(first, first + 3)
                .mapToObj(index -> NODES.get(index % NODES.size()))
                .toList();
        return new Assignment(epoch, replicas.getFirst(), 1, replicas, replicas);
    }
}
