package io.tidewater.log;

import static io.tidewater.log.LoopbackCluster.NODES;
import static io.tidewater.log.LoopbackCluster.TABLE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.PartitionId;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchIdentity;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.log.wal.FileDisk;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.log.OriginalBatch;
import io.tidewater.spi.log.PartitionLogs;
import io.tidewater.spi.log.ProducerState;
import io.tidewater.spi.log.ReceiptNames;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.task.Threads;
import io.tidewater.spi.testing.Waiting;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LogPartTest {
    private static final int ROWS = 1_000;
    private static final int POSITIONS_TO_PRODUCER_BYTES = 40;

    @TempDir
    Path folder;

    private LoopbackCluster cluster;

    @BeforeEach
    void start() {
        cluster = new LoopbackCluster(folder, 1, Map.of("hot.max_bytes", "4MiB"), _ -> "a");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void servesReplicatedRowsByPosition() {
        assertThat(write("a", 0).join()).isEqualTo(new WriteAck(Level.REPLICATED, TABLE, 0, at(ROWS), ROWS, false));
        write("a", 1).join();

        try (HotRows rows = cluster.log("a").hotTier().pin(TABLE, PositionRanges.of(0, at(998), at(1_002)))) {
            assertThat(Batches.values(rows)).containsExactly(998L, 999L, 1_000L, 1_001L);
            assertThat(rows.covered()).isEqualTo(PositionRanges.of(0, at(998), at(1_002)));
        }
        assertThat(cluster.log("a").hotTier().ledPositions(TABLE)).containsExactly(at(2 * ROWS));
        assertThat(cluster.log("b").hotTier().ledPositions(TABLE)).containsExactly(-1);
        assertThat(problem(write("b", 2)).code()).isEqualTo(ErrorCode.NOT_LEADER);
    }

    @Test
    void aStatementsRecordIsCopiedBeforeItIsForgottenUnlessItHasItsReceipt() {
        PartitionLogs logs = cluster.log("a").logs();
        PartitionId partition = new PartitionId(TABLE, 0);
        for (int sequence = 0; sequence < 2 + ProducerState.REMEMBERED_BATCHES; sequence++) {
            if (sequence == 2) {
                logs.status(new StatusRequest(
                                TABLE, ReceiptNames.of("job", 1), StatusRequest.UNUSED_SEQUENCE, 0, 30_000))
                        .join();
            }
            logs.takeSequence(partition, new Edit.Origin("job", sequence, 0, 100 + sequence), 0, false, 30_000)
                    .join();
        }
        Function<Integer, OriginalBatch> copyOf =
                sequence -> logs.recall(new StatusRequest(TABLE, ReceiptNames.of("job", sequence), 0, null, 30_000))
                        .join();

        assertThat(copyOf.apply(0).identity()).isEqualTo(new BatchIdentity(0, 100));
        assertThat(copyOf.apply(1)).isEqualTo(OriginalBatch.NONE);
        assertThat(copyOf.apply(2)).as("still remembered").isEqualTo(OriginalBatch.NONE);
    }

    /** A follower refuses them within the turn, and each refusal takes as long as on a starved core. */
    @Test
    void aCrowdOfSlowWritesLeavesTheLogsThreadTimeForPings() {
        CompletableFuture<Void> resume = holdThreadOf("b");
        AtomicLong answered = new AtomicLong();
        CompletableFuture<Long> inFirstTurn = new CompletableFuture<>();
        for (int write = 0; write < 200; write++) {
            var _ = writeRow("b", 30_000).whenComplete((_, _) -> {
                answered.incrementAndGet();
                cluster.loop("b").execute(() -> inFirstTurn.complete(answered.get()));
                Threads.backOff(6);
            });
        }
        resume.complete(null);
        assertThat(inFirstTurn.join()).isLessThan(50);
    }

    @Test
    void behindACrowdThatHasWaitedLongOnlyWritesWithTimeToSpareAreTaken() throws InterruptedException {
        CompletableFuture<Void> resume = holdThreadOf("a");
        try {
            var _ = writeRow("a", 30_000);
            Thread.sleep(300);
            assertThat(writeRow("a", 1_000)).as("behind a pause").isNotDone();
            for (int write = 0; write < 100; write++) {
                assertThat(writeRow("a", 3_600_000)).isNotDone();
            }
            StatusRequest status = new StatusRequest(TABLE, "p", 0, 0, 1_000);
            for (var late :
                    List.of(writeRow("a", 1_000), cluster.log("a").logs().status(status))) {
                assertThat(late).isDone();
                assertThat(problem(late).code()).isEqualTo(ErrorCode.OVERLOADED);
                assertThat(problem(late).retryAfterMillis()).isPositive();
            }
        } finally {
            resume.complete(null);
        }
    }

    /** Reads go to the leader that the controller names, or to those who stand in for it. So they wait for a cold node's recovery. */
    @Test
    void expectedFailureNobodyStandsInForALeaderThatIsSlowToTakeOver() {
        write("a", 0).join();
        CompletableFuture<Void> resume = holdThreadOf("b");
        try {
            cluster.elect(_ -> "b");
            for (String sound : List.of("a", "c")) {
                long[] positions =
                        cluster.log(sound).logs().provePositionsFor(TABLE, "b").join();
                assertThat(positions).doesNotContain(at(ROWS));
            }
        } finally {
            resume.complete(null);
        }
    }

    private CompletableFuture<Void> holdThreadOf(String node) {
        CompletableFuture<Void> held = new CompletableFuture<>();
        CompletableFuture<Void> resume = new CompletableFuture<>();
        cluster.loop(node).execute(() -> {
            held.complete(null);
            resume.join();
        });
        held.join();
        return resume;
    }

    private CompletableFuture<WriteAck> writeRow(String node, int timeoutMillis) {
        return cluster.log(node)
                .logs()
                .append(new WriteRequest(TABLE, 0, "", 0, 0, Level.REPLICATED, timeoutMillis, Batches.counting(0, 1)));
    }

    /** It commits several records at a time, so it need not show the last. */
    @Test
    void aFollowerSaysHowFarItHoldsReplicatedRows() {
        IntStream.range(0, 36).forEach(sequence -> write("a", sequence).join());
        HotTier follower = cluster.log("b").hotTier();

        Waiting.await("it has heard", Deadline.afterMillis(60_000), () -> follower.heldPositions(TABLE)[0] >= at(ROWS));
        PositionRanges held = PositionRanges.of(0, at(0), follower.heldPositions(TABLE)[0]);
        try (HotRows rows = follower.pin(TABLE, held)) {
            assertThat(rows.covered()).isEqualTo(held);
        }
    }

    @Test
    void theDefaultBudgetGrowsWhenADiskThatWasFullAtTheStartIsCleared() {
        cluster.close();
        cluster = new LoopbackCluster(folder.resolve("default"), 1, Map.of(), _ -> "a");
        AtomicLong freeBytes = new AtomicLong(4 << 20);
        for (String follower : List.of("b", "c")) {
            cluster.crash(follower);
            cluster.start(follower, (path, thread) -> new FileDisk(path.resolve("cramped"), thread, freeBytes::get));
            assertThat(cluster.metric(follower, "log_budget_bytes")).isEqualTo(1 << 20);
        }

        freeBytes.set(1 << 30);

        for (String follower : List.of("b", "c")) {
            Waiting.await(
                    "the budget has grown",
                    Deadline.afterMillis(30_000),
                    () -> !cluster.log(follower).isDiskFullOrHung()
                            && cluster.metric(follower, "log_budget_bytes") >= 256 << 20);
        }
        cluster.awaitSettled();
        writeAll("a", 0, 400);
        assertHolds("a", 400);
        assertThat(cluster.log("b").fill()).isLessThan(0.5);
    }

    @Test
    void tellsRetriesFromMistakes() {
        writeAll("a", 0, 40);

        assertThat(write("a", 8).join()).isEqualTo(new WriteAck(Level.REPLICATED, TABLE, 0, at(9 * ROWS), ROWS, true));
        Problem tooOld = problem(write("a", 7));
        assertThat(tooOld.code()).isEqualTo(ErrorCode.ALREADY_WRITTEN);
        assertThat(tooOld.token()).isEqualTo(Token.of(TABLE, 0, at(9 * ROWS)).asCovering());
        Problem gap = problem(write("a", 41));
        assertThat(gap.code()).isEqualTo(ErrorCode.SEQUENCE_GAP);
        assertThat(gap.nextSequence()).isEqualTo(40);
        WriteRequest other =
                new WriteRequest(TABLE, 0, "p", 39, 0, Level.REPLICATED, 30_000, Batches.counting(5, ROWS));
        assertThat(problem(cluster.log("a").logs().append(other)).code()).isEqualTo(ErrorCode.SEQUENCE_REUSED);
    }

    @Test
    void statusFencesAttemptsInFlightAndIsSafeToRepeat() {
        write("a", 0).join();

        assertThat(status("a", 0).written()).isTrue();
        assertThat(status("a", 1)).isEqualTo(new WriteStatus(false, Level.REPLICATED, null, 1, 1, 1, false, null));
        assertThat(status("a", 1)).isEqualTo(new WriteStatus(false, Level.REPLICATED, null, 1, 1, 1, false, null));
        Problem late = problem(write("a", 1));
        assertThat(late.code()).isEqualTo(ErrorCode.FENCED);
        assertThat(late.generation()).isEqualTo(1);
    }

    @Test
    void aBookmarkOutlivesItsBatchAndLeavesItsRowsAlone() {
        WriteRequest marked = new WriteRequest(
                TABLE, 0, "p", 0, 0, 0, Level.REPLICATED, 30_000, Batches.counting(0, ROWS), "page-eleven");
        cluster.log("a").logs().append(marked).join();
        writeAll("a", 1, 40);
        assertHolds("a", 40);

        cluster.seal("a", _ -> {});

        assertThat(status("a", 40).bookmark()).isEqualTo("page-eleven");
    }

    @Test
    void aBatchHasItsOwnLevelHoweverManyFollowIt() {
        writeAll("a", 0, 2);
        cluster.seal("a", _ -> {});
        writeAll("a", 2, 50);

        assertThat(status("a", 0))
                .isEqualTo(new WriteStatus(true, Level.DURABLE, Token.of(TABLE, 0, at(ROWS)), 50, 0, 1, false, null));
        assertThat(status("a", 3))
                .isEqualTo(new WriteStatus(
                        true, Level.REPLICATED, Token.of(TABLE, 0, at(4 * ROWS)), 50, 0, 1, false, null));
        cluster.seal("a", _ -> {});
        writeAll("a", 50, 90);
        assertThat(status("a", 3))
                .isEqualTo(
                        new WriteStatus(true, Level.DURABLE, Token.of(TABLE, 0, at(4 * ROWS)), 90, 0, 1, false, null));
        assertThat(status("a", 50).level()).isEqualTo(Level.REPLICATED);
        cluster.seal("a", _ -> {});
        assertThat(status("a", 50).token()).isEqualTo(Token.of(TABLE, 0, at(51 * ROWS)));
    }

    /** A stated limit: bounded state cannot keep the position of every batch, so the token says that it only covers it. */
    @Test
    void limitAnOldBatchThatHasLeftTheLogHasOnlyACoveringToken() {
        writeAndSeal(2_000);
        Waiting.await("the first batch has left the log", () -> {
            try (HotRows rows = cluster.log("a").hotTier().pin(TABLE, PositionRanges.of(0, 0, at(ROWS)))) {
                return rows.batches().isEmpty();
            }
        });

        WriteStatus status = status("a", 0);
        assertThat(status.level()).isEqualTo(Level.DURABLE);
        assertThat(status.token().marks().getFirst().position()).isGreaterThan(at(ROWS));
        assertThat(Token.parse(status.token().toString()).onlyCovers()).isTrue();
    }

    @Test
    void refusesMalformedRequestsAndCarriesOn() {
        List<WriteRequest> malformed = List.of(
                new WriteRequest(TABLE, 0, "p", -1, 0, Level.REPLICATED, 30_000, Batches.counting(0, 1)),
                new WriteRequest(TABLE, 0, "p", 0, Integer.MAX_VALUE, Level.REPLICATED, 30_000, Batches.counting(0, 1)),
                new WriteRequest(TABLE, 0, "p".repeat(257), 0, 0, Level.REPLICATED, 30_000, Batches.counting(0, 1)),
                new WriteRequest(TABLE, 0, "p\ud800", 0, 0, Level.REPLICATED, 30_000, Batches.counting(0, 1)));

        assertThat(malformed)
                .allMatch(request ->
                        problem(cluster.log("a").logs().append(request)).code() == ErrorCode.INVALID_REQUEST);
        assertThat(problem(await("a", at(1))).code()).isEqualTo(ErrorCode.INVALID_TOKEN);
        assertThat(write("a", 0).join().position()).isEqualTo(at(ROWS));
    }

    @Test
    void stopsRatherThanSealRowsThatTheDiskHasDamaged() throws IOException {
        assertDamageIsFoundBy(() -> cluster.seal("a", _ -> {}));
    }

    @Test
    void stopsRatherThanShowAQueryRowsThatTheDiskHasDamaged() throws IOException {
        assertDamageIsFoundBy(() -> cluster.log("a").hotTier().pin(TABLE, PositionRanges.of(0, 0, at(1))));
    }

    @Test
    void aFollowerStopsRatherThanShowARecordThatItsDiskDamagedBeforeTheCommit() throws IOException {
        cluster.crash("c");
        write("a", 0).join();
        for (Path file : logFiles("b")) {
            int positions = Files.readString(file, ISO_8859_1).indexOf(littleEndian(at(ROWS)) + littleEndian(at(0)));
            if (positions >= 0) {
                overwrite(file, positions + POSITIONS_TO_PRODUCER_BYTES, (byte) 'q');
            }
        }

        cluster.seal("a", _ -> {});

        assertThat(catchThrowable(() -> Waiting.await("the follower has committed", () -> {
                    try (HotRows rows = cluster.log("b").hotTier().pin(TABLE, PositionRanges.of(0, 0, at(ROWS)))) {
                        return !rows.batches().isEmpty();
                    }
                })))
                .hasMessageContaining("checksum");
        assertThat(cluster.log("b").whenFailed()).succeedsWithin(Duration.ofSeconds(60));
    }

    @Test
    void aBacklogInOnePartitionLeavesRoomInAStepForTheNext() {
        try (LoopbackCluster two =
                new LoopbackCluster(folder.resolve("two"), 2, Map.of("hot.max_bytes", "4MiB"), _ -> "a")) {
            for (int batch = 0; batch <= 20; batch++) {
                two.log("a")
                        .logs()
                        .append(new WriteRequest(
                                TABLE, batch / 20, "", 0, 0, Level.REPLICATED, 30_000, Batches.counting(0, ROWS)))
                        .join();
            }
            PositionRanges all = PositionRanges.upTo(new long[] {at(20 * ROWS), at(ROWS)});

            try (HotRows step = two.log("a")
                    .hotTier()
                    .pin(TABLE, all, 8L * Batches.counting(0, ROWS).sizeBytes())) {
                assertThat(step.covered().contains(0, at(20 * ROWS))).isFalse();
                assertThat(step.covered().contains(1, at(ROWS))).isTrue();
            }
        }
    }

    private List<Path> logFiles(String node) throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve(node).resolve("log"))) {
            return files.filter(path -> path.toString().endsWith(".wal")).toList();
        }
    }

    private static void overwrite(Path file, long offset, byte... bytes) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.wrap(bytes), offset);
        }
    }

    private static String littleEndian(long number) {
        return new String(
                ByteBuffer.allocate(Long.BYTES)
                        .putLong(Long.reverseBytes(number))
                        .array(),
                ISO_8859_1);
    }

    private void assertDamageIsFoundBy(Runnable read) throws IOException {
        write("a", 0).join();
        for (Path file : logFiles("a")) {
            overwrite(file, 4_000, (byte) -1, (byte) -1);
        }

        assertThat(catchThrowable(read::run)).hasMessageContaining("checksum");
        assertThat(cluster.log("a").whenFailed().join()).hasMessageContaining("cannot be read");
        cluster.crash("a");
        cluster.start("a");
        cluster.elect(_ -> "a");
        cluster.awaitSettled();
        assertHolds("a", 1);
    }

    @Test
    void failsOverWithoutTheStore() {
        writeAll("a", 0, 10);
        cluster.storeDown = true;
        cluster.crash("a");
        cluster.elect(_ -> "b");
        cluster.awaitServing();

        assertThat(write("b", 9).join().duplicate()).isTrue();
        assertThat(write("b", 10).join().position()).isEqualTo(Position.of(2, ROWS));
        assertHolds("b", 11);
        await("b", at(10 * ROWS)).join();
        assertThat(problem(await("b", at(10 * ROWS + 1))).code()).isEqualTo(ErrorCode.POSITION_LOST);
    }

    @Test
    void keepsRowsAndProducersWhenAllNodesRestartAfterTrimming() {
        writeAndSeal(2_000);
        writeAll("a", 2_000, 2_010);
        cluster.storeDown = true;
        NODES.forEach(cluster::crash);
        NODES.forEach(cluster::start);
        cluster.elect(_ -> "c");
        cluster.awaitSettled();

        assertThat(write("c", 1_990).join().duplicate()).isTrue();
        assertThat(cluster.seal(
                        "c",
                        unsealed -> assertThat(Batches.values(unsealed.rows())).endsWith(2_010L * ROWS - 1)))
                .isEqualTo(10 * ROWS);
    }

    @Test
    void recyclesItsFilesButNotUnderAReader() throws IOException {
        write("a", 0).join();
        try (HotRows pinned = cluster.log("a").hotTier().pin(TABLE, PositionRanges.of(0, 0, at(ROWS)))) {
            writeAndSeal(8_000);
            assertThat(Batches.values(pinned))
                    .isEqualTo(LongStream.range(0, ROWS).boxed().toList());
        }
        for (String node : NODES) {
            Waiting.await("the log is trimmed", () -> cluster.metric(node, "log_disk_bytes") < 8 << 20);
        }
        try (HotRows rows = cluster.log("a").hotTier().pin(TABLE, PositionRanges.of(0, 0, Long.MAX_VALUE))) {
            assertThat(rows.covered().after(0)).isBetween(at(ROWS), at(7_900L * ROWS));
        }
    }

    @Test
    void bringsAnEmptyReplicaUpToDate() throws IOException {
        cluster.crash("c");
        try (Stream<Path> files = Files.list(folder.resolve("c/log"))) {
            for (Path file : files.toList()) {
                Files.delete(file);
            }
        }
        writeAndSeal(2_000);
        writeAll("a", 2_000, 2_005);
        cluster.start("c");
        cluster.awaitSettled();
        cluster.crash("a");
        cluster.elect(_ -> "c");
        cluster.awaitServing();

        assertThat(write("c", 1_980).join().duplicate()).isTrue();
        assertThat(cluster.seal("c", _ -> {})).isEqualTo(5 * ROWS);
    }

    @Test
    void aPlannedMoveKeepsAcceptedRows() {
        List<CompletableFuture<WriteAck>> acks = new ArrayList<>();
        for (int sequence = 0; sequence < 200; sequence++) {
            acks.add(cluster.log("a").logs().append(request(sequence, Level.ACCEPTED)));
        }
        acks.forEach(CompletableFuture::join);
        cluster.elect(_ -> "b");
        assertThat(cluster.log("a").drain(Deadline.afterMillis(30_000))).isTrue();
        cluster.crash("a");
        cluster.awaitServing();

        assertHolds("b", 200);
    }

    @Test
    void refusesWithAHintWhenFullAndStillSettlesWrites() {
        cluster.storeDown = true;
        assertThat(problem(cluster.log("a").logs().append(request(0, Level.DURABLE)))
                        .code())
                .isEqualTo(ErrorCode.UNAVAILABLE);
        int written = 0;
        while (write("a", written).handle((ack, _) -> ack != null).join()) {
            written++;
        }

        Problem full = problem(write("a", written));
        assertThat(full.code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(full.outcome()).isEqualTo(Outcome.NOT_WRITTEN);
        assertThat(full.retryAfterMillis()).isPositive();
        assertThat(written * ROWS * 8).isBetween(3 << 20, 4 << 20);
        assertThat(cluster.log("a")
                        .logs()
                        .append(request(written - 1, Level.DURABLE))
                        .join()
                        .duplicate())
                .isTrue();
        assertThat(status("a", written - 1).written()).isTrue();
        WriteRequest quiet =
                new WriteRequest(TABLE, 0, "quiet", 0, 0, Level.REPLICATED, 30_000, Batches.counting(0, ROWS));
        assertThat(cluster.log("a").logs().append(quiet).join().duplicate()).isFalse();
    }

    @Test
    void remembersMoreProducersThanASnapshotCanHold() {
        ColumnBatch row = Batches.counting(0, 1);
        IntFunction<CompletableFuture<WriteAck>> firstWrite = producer -> cluster.log("a")
                .logs()
                .append(new WriteRequest(TABLE, 0, "p" + producer, 0, 0, Level.REPLICATED, 30_000, row));
        for (int from = 0; from < 80_000; from += 5_000) {
            int first = from;
            Waiting.await(
                    "the producers have written",
                    () -> IntStream.range(first, first + 5_000)
                            .mapToObj(producer -> firstWrite.apply(producer).handle((ack, _) -> ack != null))
                            .toList()
                            .stream()
                            .allMatch(CompletableFuture::join));
            cluster.seal("a", _ -> {});
        }

        assertThat(firstWrite.apply(80_000).join().duplicate()).isFalse();
        assertThat(IntStream.range(0, 800)
                        .mapToObj(number -> firstWrite.apply(100 * number))
                        .toList())
                .allMatch(retry -> retry.join().duplicate());
    }

    @Test
    void takesABatchBiggerThanTheBudgetAndASegment() {
        int rows = 1_000_000;
        WriteRequest big = new WriteRequest(TABLE, 0, "", 0, 0, Level.REPLICATED, 30_000, Batches.counting(0, rows));
        cluster.log("a").logs().append(big).join();

        assertHolds("a", rows / ROWS);
    }

    private static long at(long index) {
        return Position.of(1, index);
    }

    private static WriteRequest request(long sequence, Level level) {
        return new WriteRequest(TABLE, 0, "p", sequence, 0, level, 30_000, Batches.counting(sequence * ROWS, ROWS));
    }

    private static Problem problem(CompletableFuture<?> failing) {
        return TidewaterException.from(catchThrowable(failing::join)).problem();
    }

    private CompletableFuture<WriteAck> write(String node, long sequence) {
        return cluster.log(node).logs().append(request(sequence, Level.REPLICATED));
    }

    /** Pipelines the batches, and sends them again after a refusal. */
    private void writeAll(String node, int from, int to) {
        Waiting.await("the batches are written", () -> {
            List<CompletableFuture<Boolean>> acks = LongStream.range(from, to)
                    .mapToObj(sequence -> write(node, sequence)
                            .handle((ack, failure) -> ack != null
                                    || TidewaterException.from(failure).code() == ErrorCode.ALREADY_WRITTEN))
                    .toList();
            return acks.stream().map(CompletableFuture::join).toList().stream().allMatch(written -> written);
        });
    }

    private void writeAndSeal(int batches) {
        for (int from = 0; from < batches; from += 100) {
            writeAll("a", from, from + 100);
            cluster.seal("a", _ -> {});
        }
    }

    /** Asks again while the leader is without its lease. */
    private WriteStatus status(String node, long sequence) {
        AtomicReference<WriteStatus> status = new AtomicReference<>();
        Waiting.await(
                "a status is given",
                () -> cluster.log(node)
                        .logs()
                        .status(new StatusRequest(TABLE, "p", sequence, 0, 30_000))
                        .handle((answer, failure) -> {
                            status.set(answer);
                            if (answer == null) {
                                assertThat(TidewaterException.from(failure))
                                        .hasMessageContaining("cannot reach a quorum");
                            }
                            return answer != null;
                        })
                        .join());
        return status.get();
    }

    private CompletableFuture<Void> await(String node, long position) {
        return cluster.log(node)
                .logs()
                .await(List.of(new Token.Mark(TABLE, 0, position)), Level.REPLICATED, Deadline.afterMillis(30_000));
    }

    private void assertHolds(String node, int batches) {
        try (HotRows rows = cluster.log(node).hotTier().pin(TABLE, PositionRanges.of(0, 0, Long.MAX_VALUE))) {
            assertThat(Batches.values(rows))
                    .isEqualTo(
                            LongStream.range(0, (long) batches * ROWS).boxed().toList());
        }
    }
}
