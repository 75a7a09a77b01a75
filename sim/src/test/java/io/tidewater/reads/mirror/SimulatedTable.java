package io.tidewater.reads.mirror;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.reads.mirror.PullProtocol.Answer;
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
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A table's replicated rows, and replicas that answer pulls of them by the real {@link PullLimit}. An entry is a row's number. */
final class SimulatedTable {
    static final int PARTITIONS = 9;
    static final int SHARDS = 3;
    static final int BATCH_ROWS = 4;
    static final int TIMES = 3;
    static final long INCARNATION = 1;
    static final List<String> NODES = List.of("a", "b", "c", "d");

    record Row(int number, int shard, long time, int schemaVersion) {}

    private final Random random;
    private final List<NavigableMap<Long, Row>> logs = Stream.<NavigableMap<Long, Row>>generate(TreeMap::new)
            .limit(PARTITIONS)
            .toList();
    private int rowCount;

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

    /** Of one epoch. */
    long rowsAfter(PullProtocol.Span span) {
        return IntStream.range(0, span.after().length)
                .mapToLong(index -> replicated[span.partitions()[index]] - span.after()[index])
                .sum();
    }

    boolean hasSurvived(int partition, long position) {
        return Position.index(position) == 0 || logs.get(partition).containsKey(position);
    }

    List<Result> answer(HubFeed.Request request) {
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
        List<Result> results = new ArrayList<>();
        for (HubFeed.Item item : request.items()) {
            try {
                PullLimit proof = PullLimit.of(
                        item.part(),
                        new ProvedPositions(positions, schemaVersion),
                        INCARNATION,
                        request.source().isLeader());
                results.add(Result.of(read(item.part(), proof)));
            } catch (TidewaterException e) {
                results.add(Result.failed(e));
            }
        }
        return results;
    }

    private Answer read(Part part, PullLimit proof) {
        if (!proof.mustHaveSurvived().stream().allMatch(mark -> hasSurvived(mark.partition(), mark.position()))) {
            throw new TidewaterException(ErrorCode.POSITION_LOST, "The position was lost");
        }
        Subject subject = part.pull().encodedSubject().subject;
        boolean isWhole = !isFickle || random.nextInt(10) > 0;
        long[] through = proof.through();
        List<ByteArrayOutputStream> byShard = Stream.generate(ByteArrayOutputStream::new)
                .limit(part.shardCount())
                .toList();
        for (int index = 0; index < through.length; index++) {
            int partition = part.span().partitions()[index];
            long after = part.span().after()[index];
            if (!isWhole) {
                List<Long> ends = new ArrayList<>(logs.get(partition)
                        .subMap(after, false, through[index], true)
                        .keySet());
                ends.add(after);
                through[index] = ends.get(random.nextInt(ends.size()));
            }
            for (Row row : rows(partition, after, through[index])) {
                if (row.time() >= part.pull().since() && row.shard() % subject.shardCount() == subject.shard()) {
                    byShard.get(row.shard() % part.shardCount())
                            .writeBytes(ByteBuffer.allocate(Integer.BYTES)
                                    .putInt(row.number())
                                    .array());
                }
            }
        }
        return new Answer(
                through,
                isWhole ? proof.proved() : new BitSet(),
                !isWhole,
                byShard.stream().map(ByteArrayOutputStream::toByteArray).toList());
    }

    private static Assignment place(int epoch, int first) {
        List<String> replicas = IntStream.range(first, first + 3)
                .mapToObj(index -> NODES.get(index % NODES.size()))
                .toList();
        return new Assignment(epoch, replicas.getFirst(), 1, replicas, replicas);
    }
}
