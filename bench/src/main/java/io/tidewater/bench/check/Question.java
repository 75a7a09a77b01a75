package io.tidewater.bench.check;

import io.tidewater.bench.rows.Rows;
import io.tidewater.bench.rows.Vocabulary;
import io.tidewater.bench.workload.ReadSpec;
import io.tidewater.bench.workload.ReadSpec.Kind;
import io.tidewater.bench.workload.Shard;
import io.tidewater.bench.workload.TableSpec;
import io.tidewater.client.Query;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.random.RandomGenerator;

/**
 * One read of a workload, from both sides: its SQL, and what each written row adds to its answers.
 *
 * <p>A read is about a <em>subject</em>: a key, a group, a word, the whole table, or a {@link Panel} with its key or group. Only a sample of subjects is ever
 * asked about, so that expected answers take little memory. An answer falls into <em>buckets</em> of time or of key.
 */
public final class Question {
    private static final long SECOND_MICROS = 1_000_000;
    private static final long MINUTE_MICROS = 60 * SECOND_MICROS;
    /** A read's window is fixed when it starts, and it may be checked this much later. */
    private static final long SLACK_MICROS = 4 * MINUTE_MICROS;

    private static final int MAX_KEY_STRIDE = 512;
    private static final int LEAST_SAMPLED_KEYS = 64;
    private static final int SAMPLED_GROUPS = 16;
    private static final int SCAN_BUCKETS = 4;
    /** Mixes a row's exact time into its bucket's sum. */
    private static final int TIME_MODULUS = 997;

    private final TableSpec table;
    private final ReadSpec read;
    private final Shard shard;
    private final long unit;
    private final long windowMicros;
    private final int keyMask;
    private final int groupStride;
    private final int firstSampledGroup;
    private final Tally tally;

    Question(TableSpec table, ReadSpec read, Shard shard) {
        this.table = table;
        this.read = read;
        this.shard = shard;
        unit = switch (read.kind()) {
            case KEY, LOOKUP, RECENT, PANELS -> SECOND_MICROS;
            case VIEW, SEARCH -> MINUTE_MICROS;
            case TOTALS, SCAN -> 1;
        };
        windowMicros = read.windowSeconds() * SECOND_MICROS;
        keyMask = Integer.highestOneBit(Math.clamp(table.key().count() / LEAST_SAMPLED_KEYS, 1, MAX_KEY_STRIDE)) - 1;
        groupStride = Math.max(1, table.group().count() / SAMPLED_GROUPS);
        firstSampledGroup = shard.firstGroup(table) + groupStride / 2;
        tally = new Tally(windowMicros == 0 ? Long.MAX_VALUE : (windowMicros + SLACK_MICROS) / unit + 1);
    }

    public ReadSpec spec() {
        return read;
    }

    /** A subject for a read that does not follow a write. */
    public long anySubject(RandomGenerator random) {
        return switch (read.kind()) {
            case KEY, LOOKUP -> anyKey(random);
            case RECENT, SCAN -> 0;
            case VIEW, SEARCH, TOTALS -> anyGroup(random);
            case PANELS -> {
                int panel = random.nextInt(Panel.ALL.size());
                yield subjectOf(panel, Panel.ALL.get(panel).isByKey() ? anyKey(random) : anyGroup(random));
            }
        };
    }

    private long anyKey(RandomGenerator random) {
        long first = (long) shard.index() * table.key().count();
        return random.longs(first, first + table.key().count())
                .filter(this::isSampled)
                .findFirst()
                .orElseThrow();
    }

    private long anyGroup(RandomGenerator random) {
        return firstSampledGroup
                + (long) groupStride * random.nextInt(table.group().count() / groupStride);
    }

    static long subjectOf(int panel, long keyOrGroup) {
        return keyOrGroup * Panel.ALL.size() + panel;
    }

    Tally tally() {
        return tally;
    }

    long firstBucket(long nowMicros) {
        long sinceMicros = windowMicros == 0 ? 0 : nowMicros - windowMicros;
        // A panel's first step must be whole.
        return (read.kind() == Kind.PANELS ? sinceMicros - sinceMicros % MINUTE_MICROS : sinceMicros) / unit;
    }

    Query query(long subject, long firstBucket) {
        LocalDateTime since = LocalDateTime.ofEpochSecond(firstBucket * unit / SECOND_MICROS, 0, ZoneOffset.UTC);
        String key = table.key().name();
        String group = table.group().name();
        String totalsFrom = "count(*), sum(\"%s\") FROM \"%s\"".formatted(table.measure(), table.name());
        String ours = shard.shared() ? " AND " + shard.condition(table) : "";
        return switch (read.kind()) {
            case KEY, LOOKUP ->
                Query.of(
                        "SELECT ts, \"%s\" FROM \"%s\" WHERE \"%s\" = $1 AND ts >= $2"
                                .formatted(table.measure(), table.name(), key),
                        subject,
                        since);
            case VIEW ->
                Query.of(
                        "SELECT minute, n, total FROM \"%s\" WHERE \"%s\" = $1 AND minute >= $2"
                                .formatted(table.view(), group),
                        subject,
                        since);
            case RECENT ->
                Query.of(
                        "SELECT date_trunc('second', ts), %s WHERE ts >= $1%s GROUP BY 1".formatted(totalsFrom, ours),
                        since);
            case SEARCH ->
                Query.of(
                        "SELECT date_trunc('minute', ts), %s WHERE matches(\"%s\", $1) AND ts >= $2%s GROUP BY 1"
                                .formatted(totalsFrom, table.wordsColumn().name(), ours),
                        Vocabulary.word((int) subject),
                        since);
            case TOTALS ->
                Query.of("SELECT \"%s\", %s WHERE \"%s\" = $1 GROUP BY 1".formatted(key, totalsFrom, group), subject);
            case PANELS ->
                Query.of(
                        Panel.ALL.get((int) (subject % Panel.ALL.size())).sql(table),
                        subject / Panel.ALL.size(),
                        since);
            case SCAN ->
                Query.of("SELECT \"%s\" %% %s, %s WHERE true%s GROUP BY 1"
                        .formatted(group, SCAN_BUCKETS, totalsFrom, ours));
        };
    }

    /** Adds a part of an answer. False if a grouped answer repeats a group. */
    boolean summarize(ColumnBatch batch, Totals answer) {
        if (!read.kind().isByKey()) {
            return answer.addGroups(batch, unit);
        }
        ColumnVector times = batch.column(0);
        ColumnVector measures = batch.column(1);
        for (int row = 0; row < batch.rowCount(); row++) {
            long time = times.longAt(row);
            answer.add(time / unit, 1, Totals.wholeAt(measures, row) + time % TIME_MODULUS);
        }
        return true;
    }

    Cells collect(Rows rows) {
        Cells cells = new Cells();
        collectAll(rows, cells, 1);
        Rows replaced = rows.replaced();
        if (replaced != null) {
            collectAll(replaced, cells, -1);
        }
        return cells;
    }

    private void collectAll(Rows rows, Cells cells, int sign) {
        long oldestMicros = windowMicros == 0 ? Long.MIN_VALUE : rows.dueMicros() - windowMicros - SLACK_MICROS;
        for (int row = 0; row < rows.count(); row++) {
            if (rows.timeMicros(row) >= oldestMicros) {
                collect(rows, row, cells, sign);
            }
        }
    }

    private void collect(Rows rows, int row, Cells cells, int sign) {
        long time = rows.timeMicros(row);
        switch (read.kind()) {
            case KEY, LOOKUP -> {
                if (isSampled(rows.key(row))) {
                    cells.add(rows.key(row), time / SECOND_MICROS, rows.measure(row) + time % TIME_MODULUS, sign);
                }
            }
            case VIEW, TOTALS -> {
                if (isSampledGroup(rows.group(row))) {
                    long bucket = read.kind() == Kind.VIEW ? time / MINUTE_MICROS : rows.key(row);
                    cells.add(rows.group(row), bucket, rows.measure(row), sign);
                }
            }
            case RECENT -> cells.add(0, time / SECOND_MICROS, rows.measure(row), sign);
            case SCAN -> cells.add(0, rows.group(row) % SCAN_BUCKETS, rows.measure(row), sign);
            case PANELS -> collectForPanels(rows, row, cells, sign);
            case SEARCH -> {
                for (int word : rows.sampledWords(row)) {
                    cells.add(word, time / MINUTE_MICROS, rows.measure(row), sign);
                }
            }
        }
    }

    private void collectForPanels(Rows rows, int row, Cells cells, int sign) {
        boolean hasKey = isSampled(rows.key(row));
        boolean hasGroup = isSampledGroup(rows.group(row));
        for (int index = 0; (hasKey || hasGroup) && index < Panel.ALL.size(); index++) {
            Panel panel = Panel.ALL.get(index);
            if ((panel.isByKey() ? hasKey : hasGroup) && panel.filter().passes().test(rows.measure(row))) {
                cells.add(
                        subjectOf(index, panel.isByKey() ? rows.key(row) : rows.group(row)),
                        panel.startOfStep(rows.timeMicros(row) / SECOND_MICROS),
                        rows.measure(row),
                        sign);
            }
        }
    }

    private boolean isSampledGroup(int group) {
        return (group - firstSampledGroup) % groupStride == 0;
    }

    /** The same keys in every run, since a few hot keys would otherwise make runs differ by their seed. */
    private boolean isSampled(long key) {
        return ((((key + 1) * 0x9E37_79B9_7F4A_7C15L) >>> 40) & keyMask) == 0;
    }
}
