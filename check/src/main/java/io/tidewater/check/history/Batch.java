package io.tidewater.check.history;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * One batch of rows. They follow from its ID, which no other batch of the run has, so a history need not hold them.
 * About a third are <em>marked</em>: they are late by a month or two, and their note matches {@link #SEARCH}.
 */
public record Batch(long id, int producer, long sequence) {
    public static final String SEARCH = "transformer AND \"oil leak\"";
    /** Marked rows lie before this time, and no others. */
    public static final LocalDateTime ORIGIN = LocalDateTime.of(2027, 1, 1, 0, 0);

    /** Such a batch is sent once, and no call can settle it. */
    public static final int NO_PRODUCER = -1;

    /** These meters, from -1 down, get rows throughout a run. Each other one gets them from a few batches in a row. */
    public static final int BUSY_METERS = 32;

    private static final int BATCHES_PER_METER = 32;
    private static final int METERS_PER_BATCH = 4;
    private static final String COLUMNS = "batch,producer,seq,line,amount,ts,note,meter";
    private static final int LARGE_ONE_IN = 100;
    private static final int LARGE_ROWS = 1_000;
    private static final int SMALL_ROWS = 8;

    public int rows() {
        SplittableRandom random = new SplittableRandom(id);
        return 1 + random.nextInt(random.nextInt(LARGE_ONE_IN) == 0 ? LARGE_ROWS : SMALL_ROWS);
    }

    /** Of its rows, or only the marked ones, up to position {@code limit}, if its first row is at {@code first}. */
    public Digest digest(long first, long limit, boolean markedOnly) {
        Digest digest = Digest.EMPTY;
        for (int line = 0, rows = rows(); line < rows && first + line <= limit; line++) {
            int amount = amountOf(line);
            if (!markedOnly || isMarked(amount)) {
                digest = digest.plus(Digest.ofRow(amount, first + line));
            }
        }
        return digest;
    }

    /** Its rows, each with the table's first columns in order. */
    public List<List<Object>> values(KeyType keys) {
        return IntStream.range(0, rows()).mapToObj(line -> valuesOf(line, keys)).toList();
    }

    public String toCsv(KeyType keys) {
        return values(keys).stream()
                .map(row -> row.stream().map(Batch::textOf).collect(joining(",")))
                .collect(joining("\n", COLUMNS + "\n", "\n"));
    }

    public String toInsert(String table, KeyType keys) {
        return values(keys).stream()
                .map(row -> row.stream().map(Batch::literalOf).collect(joining(", ", "(", ")")))
                .collect(joining(", ", "INSERT INTO %s (%s) VALUES ".formatted(table, COLUMNS), ""));
    }

    public long meterOf(int line) {
        int amount = amountOf(line);
        return amount % 16 == 1
                ? -1 - amount / 16 % BUSY_METERS
                : id / BATCHES_PER_METER * METERS_PER_BATCH + (id + line) % METERS_PER_BATCH;
    }

    /** The row's time, counted from {@link #ORIGIN}. */
    public long secondOf(int line) {
        int amount = amountOf(line);
        return isMarked(amount) ? -Duration.ofDays(30 + amount % 31).toSeconds() : second();
    }

    /** The time of its rows that are not marked. */
    public long second() {
        return id / 100;
    }

    private List<Object> valuesOf(int line, KeyType keys) {
        int amount = amountOf(line);
        LocalDateTime time = ORIGIN.plusSeconds(secondOf(line));
        String note = isMarked(amount) ? "Oil leak at transformer " : "leak of oil near transformer ";
        return List.of(id, producer, sequence, line, amount, time, note + amount % 1_000, keys.valueOf(meterOf(line)));
    }

    /** For values without quotes in them. */
    public static String literalOf(Object value) {
        return value instanceof Number ? textOf(value) : "'" + textOf(value) + "'";
    }

    private static String textOf(Object value) {
        return value instanceof LocalDateTime time
                ? DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time)
                : value.toString();
    }

    public int amountOf(int line) {
        return 1 + new SplittableRandom(~(id * LARGE_ROWS + line)).nextInt(1 << 20);
    }

    public static boolean isMarked(int amount) {
        return amount % 3 == 0;
    }
}
