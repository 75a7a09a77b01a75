package io.tidewater.check.history;

import static java.util.stream.Collectors.joining;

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

    private static final String COLUMNS = "batch,producer,seq,line,amount,ts,note";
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
    public List<List<Object>> values() {
        return IntStream.range(0, rows()).mapToObj(this::valuesOf).toList();
    }

    public String toCsv() {
        return values().stream()
                .map(row -> row.stream().map(Batch::textOf).collect(joining(",")))
                .collect(joining("\n", COLUMNS + "\n", "\n"));
    }

    public String toInsert(String table) {
        return values().stream()
                .map(row -> row.stream()
                        .map(value -> value instanceof Number ? textOf(value) : "'" + textOf(value) + "'")
                        .collect(joining(", ", "(", ")")))
                .collect(joining(", ", "INSERT INTO %s (%s) VALUES ".formatted(table, COLUMNS), ""));
    }

    private List<Object> valuesOf(int line) {
        int amount = amountOf(line);
        LocalDateTime time = isMarked(amount) ? ORIGIN.minusDays(30 + amount % 31) : ORIGIN.plusSeconds(id / 100);
        String note = isMarked(amount) ? "Oil leak at transformer " : "leak of oil near transformer ";
        return List.of(id, producer, sequence, line, amount, time, note + amount % 1_000);
    }

    private static String textOf(Object value) {
        return value instanceof LocalDateTime time
                ? DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time)
                : value.toString();
    }

    private int amountOf(int line) {
        return 1 + new SplittableRandom(~(id * LARGE_ROWS + line)).nextInt(1 << 20);
    }

    private static boolean isMarked(int amount) {
        return amount % 3 == 0;
    }
}
