package io.tidewater.reads.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.reads.rows.EntryExtractor;
import io.tidewater.reads.rows.KeyRows;
import io.tidewater.reads.rows.RowLayout;
import io.tidewater.reads.rows.RowsByKey;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.node.SpareMemory;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MirrorCopySourceTest {
    private static final List<Column> COLUMNS =
            List.of(new Column(3, "k", ColumnType.BIGINT, true), new Column(4, "v", ColumnType.BIGINT, true));
    private static final RowLayout LAYOUT = new RowLayout(new Subject(1, 1, 0, null, COLUMNS, 0, -1, 0, 1));
    private static final int KEYS = 5_000;

    private final RowsByKey original = new RowsByKey(LAYOUT);
    private final MemoryPool pool = MemoryPool.ofNode(1 << 30);
    private final SpareMemory memory = pool.newSpare(Long.MAX_VALUE);
    private final MirrorCopySource changes = new MirrorCopySource(1, memory.newLoan());
    private final Random random = new Random(1);
    private long nowNanos;

    @Test
    void aCopyThatTakesManyStepsWhileRowsComeHasEachOnce() {
        round(300_000);
        RowsByKey copy = new RowsByKey(LAYOUT);
        MirrorCopySource.Place place = MirrorCopySource.Place.START;

        int steps = 0;
        while (place.parts() < RowsByKey.PARTS) {
            IntStream.rangeClosed(0, random.nextInt(3)).forEach(_ -> round(500));
            MirrorCopySource.Update update = changes.after("a", place, original, nowNanos);
            update.applyTo(copy, place);
            place = update.place();
            steps++;
        }

        assertThat(steps).isGreaterThan(5);
        for (long key = -KEYS; key < 0; key++) {
            assertThat(bytesOf(copy.find(key))).isEqualTo(bytesOf(original.find(key)));
        }
    }

    @Test
    void oneNodeCopiesTwoShardsOfAMirrorWhileRowsCome() {
        round(300_000);
        List<Subject> shards =
                List.of(LAYOUT.subject().inShard(1, 4), LAYOUT.subject().inShard(2, 4));
        List<RowsByKey> copies = shards.stream()
                .map(shard -> new RowsByKey(new RowLayout(shard)))
                .toList();
        MirrorCopySource.Place[] places = {MirrorCopySource.Place.START, MirrorCopySource.Place.START};

        for (int turn = 0, done = 0; done < 2; turn++) {
            int index = turn % 2;
            if (places[index].parts() == RowsByKey.PARTS) {
                continue;
            }
            round(500);
            nowNanos += MirrorCopySource.STEP_NANOS;
            MirrorCopySource.Update update = changes.after("a", shards.get(index), places[index], original, nowNanos);
            update.applyTo(copies.get(index), places[index]);
            places[index] = update.place();
            if (places[index].parts() == RowsByKey.PARTS) {
                done++;
                for (long key = -KEYS; key < 0; key++) {
                    if (shards.get(index).hasKey(key)) {
                        assertThat(bytesOf(copies.get(index).find(key))).isEqualTo(bytesOf(original.find(key)));
                    } else {
                        assertThat(copies.get(index).find(key)).isNull();
                    }
                }
            }
        }
    }

    @Test
    void aCopyCannotGoOnFromAnotherMirrorOrFromTooFarBack() {
        round(300_000);
        MirrorCopySource.Place place = changes.after("a", MirrorCopySource.Place.START, original, nowNanos)
                .place();

        assertThat(new MirrorCopySource(2, memory.newLoan()).after("a", place, original, nowNanos))
                .isNull();
        IntStream.range(0, 12).forEach(_ -> round(100_000));
        assertThat(changes.after("a", place, original, nowNanos)).isNull();
    }

    @Test
    void aThirdCopyWaitsUntilOneOfTwoHasEndedOrGoneQuiet() {
        round(300_000);

        assertThat(changes.after("a", MirrorCopySource.Place.START, original, 0))
                .isNotNull();
        assertThat(changes.after("b", MirrorCopySource.Place.START, original, 0))
                .isNotNull();
        assertThat(changes.after("c", MirrorCopySource.Place.START, original, 0))
                .isNull();
        changes.tick(TimeUnit.MINUTES.toNanos(1));
        assertThat(changes.after("c", MirrorCopySource.Place.START, original, 0))
                .isNotNull();
    }

    @Test
    void copiesThatPauseEndAndOverlapInAnyOrderAreExactOrToldToStartAgain() {
        round(60_000);
        Map<String, MirrorCopySource.Place> places = new HashMap<>();
        Map<String, RowsByKey> copies = new HashMap<>();
        int whole = 0;
        for (int step = 0; step < 3_000; step++) {
            String node = "n" + random.nextInt(3);
            nowNanos += TimeUnit.MILLISECONDS.toNanos(random.nextInt(2_000));
            if (random.nextBoolean()) {
                changes.tick(nowNanos);
            }
            round(5);
            MirrorCopySource.Place place =
                    Objects.requireNonNullElse(places.remove(node), MirrorCopySource.Place.START);
            RowsByKey copy = place.parts() == 0 ? new RowsByKey(LAYOUT) : copies.get(node);
            MirrorCopySource.Update update = changes.after(node, place, original, nowNanos);
            if (update == null) {
                continue;
            }
            update.applyTo(copy, place);
            if (update.place().parts() < RowsByKey.PARTS) {
                places.put(node, update.place());
                copies.put(node, copy);
            } else {
                whole++;
                assertThat(LongStream.range(-KEYS, 0)
                                .allMatch(key -> Arrays.equals(bytesOf(copy.find(key)), bytesOf(original.find(key)))))
                        .as("step %d", step)
                        .isTrue();
            }
        }
        assertThat(whole).isGreaterThan(100);
    }

    /** The keys lie in the first part, one in the middle, and the last. */
    @ParameterizedTest
    @ValueSource(longs = {0, -1, 144})
    void aKeyWithVeryManyPackedRowsIsCopiedInSmallStepsWhileMoreCome(long key) {
        round(400_000, () -> key, () -> random.nextInt(4));
        round(20_000);
        RowsByKey copy = new RowsByKey(LAYOUT);
        MirrorCopySource.Place place = MirrorCopySource.Place.START;

        while (place.parts() < RowsByKey.PARTS) {
            round(100, () -> key, random::nextLong);
            round(500);
            MirrorCopySource.Update update = changes.after("a", place, original, nowNanos);
            assertThat(update.rows().length).isLessThan(1_100_000);
            update.applyTo(copy, place);
            place = update.place();
        }

        assertThat(LongStream.concat(LongStream.range(-KEYS, 0), LongStream.of(key))
                        .filter(each -> original.find(each) != null)
                        .allMatch(each -> Arrays.equals(bytesOf(copy.find(each)), bytesOf(original.find(each)))))
                .isTrue();
        changes.tick(nowNanos);
        assertThat(pool.lentBytes()).isZero();
    }

    @Test
    void aStepWithinAPartIsGivenOnlyOnceAndOnlyIfItsRestCanBeHeld() {
        round(400_000, () -> 0, () -> random.nextInt(4));
        MirrorCopySource.Place place = changes.after("a", MirrorCopySource.Place.START, original, nowNanos)
                .place();

        assertThat(changes.after("a", place, original, nowNanos)).isNotNull();
        assertThat(changes.after("a", place, original, nowNanos)).isNull();
        assertThat(new MirrorCopySource(2, pool.newSpare(1_000).newLoan())
                        .after("a", MirrorCopySource.Place.START, original, nowNanos))
                .isNull();
    }

    private void round(int rows) {
        round(rows, () -> -1L - random.nextInt(KEYS), random::nextLong);
    }

    private void round(int rows, LongSupplier keys, LongSupplier values) {
        BatchBuilder batch = new BatchBuilder(COLUMNS);
        IntStream.range(0, rows).forEach(_ -> batch.addRow(keys.getAsLong(), values.getAsLong()));
        Bytes entries = new Bytes();
        new EntryExtractor(LAYOUT).addMade(batch.build(), Subject.ALWAYS, entries);
        nowNanos += MirrorCopySource.STEP_NANOS;
        original.add(entries.array, entries.at, RowsByKey.PARTS);
        changes.add(Arrays.copyOf(entries.array, entries.at));
    }

    private static byte[] bytesOf(KeyRows rows) {
        KeyRows.Plain plain = rows.plain();
        return Arrays.copyOfRange(plain.bytes(), plain.from(), plain.to());
    }
}
