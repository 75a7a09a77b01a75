package io.tidewater.bench.rows;

import io.tidewater.bench.workload.ColumnSpec;
import io.tidewater.bench.workload.StreamSpec;
import io.tidewater.bench.workload.TableSpec;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The values of one table's rows, drawn before the run. They do not change afterwards. */
public final class Pool {
    private static final int MAX_ROWS = 1 << 22;
    private static final int MAX_VALUES = 1 << 26;
    private static final int MAX_ROWS_WITH_TEXT = 1 << 16;
    private static final int MAX_BATCH_ROWS = 1 << 19;
    private static final int SECONDS_OF_ROWS = 20;
    /** A prime that spreads the most used keys over all groups. */
    private static final long KEY_SCATTER = 1_000_003;

    private static final int[] NO_WORDS = {};

    private final TableSpec table;
    private final int[] keys;
    private final long[] measures;
    /** At each index, the sum of the fingerprints of the rows before it. */
    private final long[] fingerprintsBefore;

    private final List<ColumnVector> columns = new ArrayList<>();
    private final @Nullable UniqueTimes uniqueTimes;
    private int[][] sampledWords = {};

    public Pool(TableSpec table, SplittableRandom random) {
        this.table = table;
        uniqueTimes = table.repeats() == null ? null : new UniqueTimes();
        int size = sizeFor(table);
        Zipf ranks = new Zipf(table.key().count(), table.key().skew());
        keys = new int[size];
        Arrays.setAll(
                keys, _ -> (int) (ranks.next(random) * KEY_SCATTER % table.key().count()));
        measures = new long[size];
        fingerprintsBefore = new long[size + 1];
        for (ColumnSpec column : table.columns()) {
            columns.add(draw(column, weight(columns.size()), random));
        }
        for (int row = 0; row < size; row++) {
            fingerprintsBefore[row + 1] += fingerprintsBefore[row];
        }
    }

    /** The SQL that gives one row's share of {@link #fingerprint}. */
    public static String fingerprintSql(TableSpec table) {
        return IntStream.range(0, table.columns().size())
                .mapToObj(index -> "%s * coalesce(%s, -1)"
                        .formatted(weight(index), unitsSql(table.columns().get(index))))
                .collect(Collectors.joining(" + "));
    }

    /** A power of two. */
    public int size() {
        return keys.length;
    }

    boolean hasRepeats() {
        return table.repeats() != null;
    }

    /** The time for a row that should have about this one. */
    long timeNear(long micros) {
        return uniqueTimes == null ? micros : uniqueTimes.near(micros);
    }

    int key(int row) {
        return keys[row];
    }

    /** Zero for a null. */
    long measure(int row) {
        return measures[row];
    }

    int[] sampledWords(int row) {
        return sampledWords.length == 0 ? NO_WORDS : sampledWords[row];
    }

    /** A weighted sum of every value in these rows. */
    long fingerprint(int fromRow, int toRow) {
        return fingerprintsBefore[toRow] - fingerprintsBefore[fromRow];
    }

    List<ColumnVector> columns() {
        return columns;
    }

    private static int sizeFor(TableSpec table) {
        double largestBatch = 1;
        for (StreamSpec stream : table.streams()) {
            largestBatch = Math.max(largestBatch, stream.rowsPerBatch(stream.producerRates()[0]));
        }
        if (largestBatch > MAX_BATCH_ROWS) {
            throw new IllegalArgumentException(String.format(
                    Locale.ROOT,
                    "A batch for %s would have %,.0f rows, and the limit is %,d",
                    table.name(),
                    largestBatch,
                    MAX_BATCH_ROWS));
        }
        boolean hasText = table.columns().stream().anyMatch(column -> column.type() == ColumnType.Kind.TEXT);
        int most = Math.min(
                hasText ? MAX_ROWS_WITH_TEXT : MAX_ROWS,
                MAX_VALUES / table.columns().size());
        double wanted = Math.min(table.rowsPerSecond() * SECONDS_OF_ROWS, most);
        return Integer.highestOneBit((int) Math.max(Math.max(wanted, 1_024), 4 * largestBatch));
    }

    private ColumnVector draw(ColumnSpec column, int weight, SplittableRandom random) {
        BatchBuilder batch = new BatchBuilder(
                List.of(new Column(Column.FIRST_USER_FIELD_ID, column.name(), ColumnType.of(column.type()), true)));
        ColumnBuilder out = batch.column(0);
        boolean isMeasure = column.name().equals(table.measure());
        long[] counters = column.values() == ColumnSpec.Values.COUNTER
                ? random.longs(table.key().count(), 0, column.max()).toArray()
                : new long[0];
        Zipf words = new Zipf(Vocabulary.SIZE, Vocabulary.SKEW);
        if (column.values() == ColumnSpec.Values.WORDS) {
            sampledWords = new int[size()][];
            Arrays.fill(sampledWords, NO_WORDS);
        }
        for (int row = 0; row < size(); row++) {
            if (column.nulls() > 0 && random.nextDouble() < column.nulls()) {
                out.addNull();
                fingerprintsBefore[row + 1] -= weight;
                continue;
            }
            long units = switch (column.values()) {
                case NORMAL -> addNumber(out, column, random.nextGaussian(column.mean(), column.deviation()));
                case LOGNORMAL ->
                    addNumber(out, column, Math.exp(random.nextGaussian(column.mean(), column.deviation())));
                case UNIFORM -> addNumber(out, column, (double) random.nextLong(column.min(), column.max() + 1));
                case CODE ->
                    addNumber(
                            out,
                            column,
                            random.nextDouble() < column.usual() ? 0 : 1.0 + random.nextLong(column.max()));
                case COUNTER -> {
                    counters[keys[row]] += random.nextInt(column.step());
                    yield addNumber(out, column, (double) counters[keys[row]]);
                }
                case WORDS -> addText(out, row, column, words, random);
            };
            fingerprintsBefore[row + 1] += weight * units;
            if (isMeasure) {
                measures[row] = units;
            }
        }
        return batch.build().column(0);
    }

    /** Rounds and adds a value, and returns what {@link #unitsSql} will make of it. */
    private static long addNumber(ColumnBuilder out, ColumnSpec column, double value) {
        double scale = (double) column.unitsPerOne();
        double rounded = Math.rint(value * scale) / scale;
        double stored = switch (column.type()) {
            case INTEGER -> (int) rounded;
            case REAL -> (float) rounded;
            default -> rounded;
        };
        switch (column.type()) {
            case INTEGER -> out.addInt((int) stored);
            case BIGINT -> out.addLong((long) stored);
            case REAL -> out.addFloat((float) stored);
            default -> out.addDouble(stored);
        }
        return (long) Math.rint(stored * scale);
    }

    /** Lengths are uniform on a log scale, so short texts are the common ones. */
    private long addText(ColumnBuilder out, int row, ColumnSpec column, Zipf words, SplittableRandom random) {
        int count = (int) (column.min() * Math.pow((column.max() + 1.0) / column.min(), random.nextDouble()));
        int[] ranks = IntStream.range(0, count).map(_ -> words.next(random)).toArray();
        sampledWords[row] =
                Arrays.stream(ranks).filter(Vocabulary::isSampled).distinct().toArray();
        String text = Arrays.stream(ranks).mapToObj(Vocabulary::word).collect(Collectors.joining(" "));
        out.addText(text);
        return text.length();
    }

    private static String unitsSql(ColumnSpec column) {
        return switch (column.type()) {
            case TEXT -> "length(\"%s\")".formatted(column.name());
            case REAL, DOUBLE -> "(\"%s\"::DOUBLE * %s)::BIGINT".formatted(column.name(), column.unitsPerOne());
            default -> "\"%s\"::BIGINT".formatted(column.name());
        };
    }

    /** Columns weigh differently, so that swapping two is noticed. */
    private static int weight(int columnIndex) {
        return columnIndex + 2;
    }
}
