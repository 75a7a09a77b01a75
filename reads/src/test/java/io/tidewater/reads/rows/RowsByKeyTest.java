package io.tidewater.reads.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.sql.direct.Frame;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RowsByKeyTest {
    private static final List<Column> COLUMNS =
            List.of(new Column(3, "k", ColumnType.BIGINT, true), new Column(4, "ts", ColumnType.TIMESTAMP, true));
    private static final Subject WHOLE = new Subject(1, 1, 0, null, COLUMNS, 0, 1, 0, 1);
    private static final int KEYS = 400;

    @Test
    void eachKeyIsInJustTheShardThatItsReadsGoToAndRoundKeysSpread() {
        for (int shard = 0; shard < 4; shard++) {
            RowsByKey rows = filled(WHOLE.inShard(shard, 4));
            int held = 0;
            for (int number = 0; number < KEYS; number++) {
                assertThat(rows.find(key(number)) != null).isEqualTo(Subject.shardOf(key(number), 4) == shard);
                held += rows.find(key(number)) == null ? 0 : 1;
            }
            assertThat(held).isBetween(KEYS / 8, KEYS / 2);
        }
    }

    @Test
    void sweepingFreesOldRowsAndLeavesWhatWasFoundAsItWas() {
        RowsByKey rows = filled(WHOLE);
        KeyRows before = rows.find(key(5));
        long fullBytes = rows.sizeBytes();

        IntStream.range(0, RowsByKey.PARTS).forEach(part -> rows.sweep(part, 47));

        assertThat(times(rows.find(key(5)))).containsExactly(47, 48, 49);
        assertThat(times(before)).hasSize(50);
        assertThat(rows.sizeBytes()).isLessThan(fullBytes / 3);
        IntStream.range(0, RowsByKey.PARTS).forEach(part -> rows.sweep(part, 50));
        assertThat(rows.sizeBytes()).isZero();
    }

    /** Values of every width, with nulls and extremes, come in late and are swept in turn. */
    @Test
    void packedRowsAreReadCopiedAndSweptAsIfTheyWerePlain() {
        List<Column> columns = Stream.concat(
                        COLUMNS.stream(),
                        Stream.of(
                                new Column(5, "i", ColumnType.INTEGER, true),
                                new Column(6, "wide", ColumnType.BIGINT, true),
                                new Column(7, "ok", ColumnType.BOOLEAN, true),
                                new Column(8, "id", ColumnType.UUID, true)))
                .toList();
        RowLayout layout = new RowLayout(new Subject(1, 1, 0, null, columns, 0, 1, true, 0, 1));
        RowsByKey rows = new RowsByKey(layout);
        Random random = new Random(1);
        Bytes all = new Bytes();
        for (int step = 0; step < 70; step++) {
            BatchBuilder batch = new BatchBuilder(columns);
            for (int row = 0; row < 100; row++) {
                Object[] values = {
                    7L,
                    LocalDateTime.ofEpochSecond(
                            step - random.nextInt(8), 1_000 * random.nextInt(1_000), ZoneOffset.UTC),
                    random.nextInt() >> step,
                    random.nextLong() >> step,
                    random.nextBoolean(),
                    new UUID(random.nextLong() >> step, random.nextLong())
                };
                for (int index = 0; index < values.length; index++) {
                    batch.column(index).add(index > 0 && random.nextInt(step % 9 + 1) == 0 ? null : values[index]);
                }
            }
            Bytes entries = new Bytes();
            new EntryExtractor(layout).addMade(batch.build(), Subject.ALWAYS, entries);
            rows.add(entries.array, entries.at, RowsByKey.PARTS);
            for (int at = 0, size = layout.sizeAt(entries.array, 0); at < entries.at; at += Long.BYTES + size) {
                all.write(entries.array, at + Long.BYTES, size);
            }

            long since = (step / 10 * 10 - 30) * 1_000_000L;
            RowsByKey copy = new RowsByKey(layout);
            for (int part = 0; part < RowsByKey.PARTS; part++) {
                rows.sweep(part, since);
                Bytes copied = new Bytes();
                rows.readPart(part).writeTo(copied, Integer.MAX_VALUE);
                copy.add(copied.array, copied.at, RowsByKey.PARTS);
            }
            List<List<Object>> expected = values(layout, new KeyRows(7, all.array, 0, all.at), since);
            assertThat(values(layout, rows.find(7), Subject.ALWAYS)).isEqualTo(expected);
            assertThat(values(layout, copy.find(7), Subject.ALWAYS)).isEqualTo(expected);
        }
    }

    /** A sensor reports 30 times a second, up to 2 s late. Its plain rows would take 13 bytes each, and spare room. */
    @Test
    void busyKeysTakeUnderSixBytesARowAndTheirFirstRowsTellSo() {
        List<Column> columns = List.of(COLUMNS.get(0), COLUMNS.get(1), new Column(5, "kw", ColumnType.INTEGER, true));
        RowLayout layout = new RowLayout(new Subject(1, 1, 0, null, columns, 0, 1, 0, 1));
        RowsByKey rows = new RowsByKey(layout);
        Random random = new Random(1);
        double guessedBytes = 0;
        for (int flush = 0; flush < 3_000; flush++) {
            BatchBuilder batch = new BatchBuilder(columns);
            for (int row = 0; row < 120; row++) {
                batch.column(0).addLong(row % 40);
                batch.column(1).addLong(100_000L * flush - random.nextInt(2_000_000));
                batch.column(2).add((int) Math.exp(random.nextGaussian(7.4, 0.6)));
            }
            Bytes entries = new Bytes();
            new EntryExtractor(layout).addMade(batch.build(), Subject.ALWAYS, entries);
            rows.add(entries.array, entries.at, RowsByKey.PARTS);
            guessedBytes = 3_000L
                    * entries.at
                    * RowsByKey.guessBytesPerEntryByte(layout, Arrays.copyOf(entries.array, entries.at));
        }
        assertThat(rows.sizeBytes()).isLessThan(6 * 360_000);
        assertThat(guessedBytes / rows.sizeBytes()).isBetween(0.8, 1.25);
    }

    private static List<List<Object>> values(RowLayout layout, KeyRows rows, long since) {
        ColumnBatch batch = layout.read(List.of(rows), since, Subject.ALWAYS).toBatch();
        return IntStream.range(0, batch.rowCount())
                .mapToObj(row -> IntStream.range(0, layout.subject().columns().size())
                        .mapToObj(index -> batch.column(index).valueAt(row))
                        .toList())
                .toList();
    }

    private static long key(int number) {
        return (number - 100) * 1_000L;
    }

    private static long[] times(KeyRows rows) {
        Frame frame = new RowLayout(WHOLE).read(List.of(rows), Subject.ALWAYS, Subject.ALWAYS);
        return Arrays.copyOf(frame.columns().get(1).words, frame.count());
    }

    private static RowsByKey filled(Subject subject) {
        BatchBuilder batch = new BatchBuilder(COLUMNS);
        for (int row = 0; row < 50 * KEYS; row++) {
            batch.column(0).addLong(key(row % KEYS));
            batch.column(1).addLong(row / KEYS);
        }
        RowLayout layout = new RowLayout(subject);
        Bytes entries = new Bytes();
        new EntryExtractor(layout).addMade(batch.build(), Subject.ALWAYS, entries);
        RowsByKey rows = new RowsByKey(layout);
        rows.add(entries.array, entries.at, RowsByKey.PARTS);
        return rows;
    }
}
