package io.tidewater.bench.check;

import io.tidewater.bench.rows.Pool;
import io.tidewater.bench.rows.Rows;
import io.tidewater.bench.rows.Vocabulary;
import io.tidewater.bench.workload.Shard;
import io.tidewater.bench.workload.TableSpec;
import io.tidewater.client.Query;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Totals over every row written to one table, which the table, its view and its index must match after the run. */
public final class Audit {
    private static final long TIME_MODULUS = 1_000_003;
    private static final long MINUTE_MICROS = 60_000_000;
    private static final long MINUTE_MODULUS = 1_009;
    private static final int AUDITED_WORDS = 16;

    /** Runs a query over all that was written, and returns its rows. */
    public interface Runner {
        List<ColumnBatch> run(Query query);
    }

    /** What one batch adds to the totals. */
    static final class Entry {
        private final int partition;
        private final int rows;
        /** One for each row, or none if the table has no view. */
        private final int[] groups;

        private final long[] groupTerms;
        private final Map<Integer, Total> words = new HashMap<>();
        private long sum;
        private @Nullable Entry replaced;

        private Entry(int partition, int rows, int groupedRows) {
            this.partition = partition;
            this.rows = rows;
            groups = new int[groupedRows];
            groupTerms = new long[groupedRows];
        }
    }

    private final TableSpec table;
    private final Shard shard;
    private final AuditVerdict verdict;
    private final long[] partitionRows;
    private final long[] partitionSums;
    private final long[] groupRows;
    private final long[] groupSums;
    private final Map<Integer, Total> words = new HashMap<>();

    Audit(TableSpec table, Shard shard, AuditVerdict verdict) {
        this.table = table;
        this.shard = shard;
        this.verdict = verdict;
        partitionRows = new long[table.partitions()];
        partitionSums = new long[table.partitions()];
        groupRows = new long[table.view() == null ? 0 : table.group().count()];
        groupSums = new long[groupRows.length];
    }

    Entry summarize(int partition, Rows rows) {
        Entry entry = new Entry(partition, rows.count(), groupRows.length == 0 ? 0 : rows.count());
        long sum = rows.valuesFingerprint();
        int firstGroup = shard.firstGroup(table);
        for (int row = 0; row < rows.count(); row++) {
            sum += rows.key(row) + rows.group(row) + rows.timeMicros(row) % TIME_MODULUS;
            if (groupRows.length > 0) {
                entry.groups[row] = rows.group(row) - firstGroup;
                entry.groupTerms[row] = rows.measure(row) + rows.timeMicros(row) / MINUTE_MICROS % MINUTE_MODULUS;
            }
            for (int word : rows.sampledWords(row)) {
                entry.words.merge(word, new Total(1, rows.key(row)), Total::plus);
            }
        }
        entry.sum = sum;
        Rows replaced = rows.replaced();
        entry.replaced = replaced != null ? summarize(partition, replaced) : null;
        return entry;
    }

    /** A sign of -1 takes back what was added. */
    synchronized void add(Entry entry, int sign) {
        if (entry.replaced != null) {
            add(entry.replaced, -sign);
        }
        partitionRows[entry.partition] += (long) sign * entry.rows;
        partitionSums[entry.partition] += sign * entry.sum;
        for (int row = 0; row < entry.groups.length; row++) {
            groupRows[entry.groups[row]] += sign;
            groupSums[entry.groups[row]] += sign * entry.groupTerms[row];
        }
        entry.words.forEach(
                (word, total) -> words.merge(word, new Total(sign * total.rows(), sign * total.sum()), Total::plus));
    }

    synchronized void run(Runner runner) {
        String key = table.key().name();
        String group = table.group().name();
        String ours = shard.condition(table);
        compare(
                runner,
                "table %s, by partition".formatted(table.name()),
                Query.of("""
                        SELECT _partition, count(*), sum("%s" + "%s" + epoch_us(ts) %% %s + %s)
                        FROM "%s" WHERE %s GROUP BY 1""".formatted(key, group, TIME_MODULUS, Pool.fingerprintSql(table), table.name(), ours)),
                totalsOf(partitionRows, partitionSums, 0));
        if (table.view() != null) {
            compare(
                    runner,
                    "view %s, by %s".formatted(table.view(), group),
                    Query.of("""
                            SELECT "%s", sum(n), sum(coalesce(total, 0) + n * (epoch_us(minute) // %s %% %s))
                            FROM "%s" WHERE %s GROUP BY 1""".formatted(group, MINUTE_MICROS, MINUTE_MODULUS, table.view(), ours)),
                    totalsOf(groupRows, groupSums, shard.firstGroup(table)));
        }
        if (table.index() != null) {
            Vocabulary.sampled().limit(AUDITED_WORDS).forEach(word -> auditWord(runner, word));
        }
    }

    private void auditWord(Runner runner, int word) {
        Total total = words.getOrDefault(word, Total.ZERO);
        compare(
                runner,
                "index %s, for '%s'".formatted(table.index(), Vocabulary.word(word)),
                Query.of(
                        "SELECT 0, count(*), sum(\"%s\") FROM \"%s\" WHERE matches(\"%s\", $1) AND %s"
                                .formatted(
                                        table.key().name(),
                                        table.name(),
                                        table.wordsColumn().name(),
                                        shard.condition(table)),
                        Vocabulary.word(word)),
                totalsOf(new long[] {total.rows()}, new long[] {total.sum()}, 0));
    }

    private void compare(Runner runner, String what, Query query, Totals expected) {
        Totals answer = new Totals();
        try {
            runner.run(query).forEach(batch -> answer.addGroups(batch, 1));
        } catch (TidewaterException e) {
            verdict.unchecked("the audit of %s failed: %s".formatted(what, e.getMessage()));
            return;
        }
        expected.differenceFrom(answer)
                .ifPresentOrElse(
                        difference -> verdict.wrong("the audit of %s: %s".formatted(what, difference)), verdict::right);
    }

    private static Totals totalsOf(long[] rows, long[] sums, int firstBucket) {
        Totals totals = new Totals();
        for (int index = 0; index < rows.length; index++) {
            totals.add((long) firstBucket + index, rows[index], sums[index]);
        }
        return totals;
    }
}
