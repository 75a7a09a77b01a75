package io.tidewater.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.bench.rows.Pool;
import io.tidewater.bench.rows.RowStream;
import io.tidewater.bench.rows.Rows;
import io.tidewater.bench.rows.Vocabulary;
import io.tidewater.bench.workload.ReadSpec.Kind;
import io.tidewater.bench.workload.Shard;
import io.tidewater.bench.workload.StreamSpec;
import io.tidewater.bench.workload.TableSpec;
import io.tidewater.bench.workload.WorkloadFile;
import io.tidewater.client.Query;
import io.tidewater.core.Cut;
import io.tidewater.core.Floors;
import io.tidewater.core.Level;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.core.protocol.WriteAck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The checker must accept what plain DuckDB answers, and notice one row too few or too many. */
class WriteLedgerTest {
    private static final long TABLE_ID = 5;
    private static final int METERS = 1;
    private static final int NOTES = 2;
    /** The second of two, so that groups and keys do not start at 0. */
    private static final Shard SHARD = new Shard(1, 2, true);

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<String> complaints = new ArrayList<>();
    private final AuditVerdict verdict = new AuditVerdict(complaints::add);
    private final Map<Question, Long> subjects = new HashMap<>();
    private long nowMicros = 1_800_000_058_000_000L;
    private TableSpec spec;
    private WriteLedger ledger;
    private Pool pool;
    private long[] positions;

    @TempDir
    private Path directory;

    @AutoClose
    private ReferenceTable table;

    @ParameterizedTest
    @EnumSource
    void aReadIsJudgedExactlyAtItsCut(Kind kind) throws Exception {
        open(kind == Kind.SEARCH ? NOTES : METERS);
        Question question = questionOf(kind);
        write(40);
        long subject = subjects.get(question);
        try (Reading reading = ledger.startReading(question, subject, null, nowMicros)) {
            write(10);
            long[] cut = positions.clone();
            write(20);
            table.readAt(cut);

            reading.judge(table.answer(reading.query()), tokenOf(cut));
            assertThat(complaints).isEmpty();
            assertThat(verdict.rightAnswers()).isOne();

            String about = switch (kind) {
                case KEY, LOOKUP -> "meter_id = " + subject;
                case VIEW, TOTALS -> "feeder_id = " + subject;
                case RECENT, SCAN -> "true";
                // The first panel with a subject has no filter.
                case PANELS -> (subject % 2 == 0 ? "meter_id = " : "feeder_id = ") + subject / Panel.ALL.size();
                case SEARCH -> "matches(note, '%s')".formatted(Vocabulary.word((int) subject));
            };
            table.execute(
                    "CREATE TABLE victim AS FROM %s WHERE %s ORDER BY ts DESC LIMIT 1".formatted(spec.name(), about));
            table.execute("INSERT INTO stored FROM victim");
            reading.judge(table.answer(reading.query()), tokenOf(cut));
            assertThat(verdict.wrongAnswers()).as("a doubled row").isOne();

            table.execute(
                    "DELETE FROM stored WHERE (_partition, _position) IN (SELECT _partition, _position FROM victim)");
            reading.judge(table.answer(reading.query()), tokenOf(cut));
            assertThat(verdict.wrongAnswers()).as("a missing row").isEqualTo(2);
        }
    }

    @Test
    void everyPanelIsAnotherStatementAndIsJudgedExactly() throws Exception {
        open(METERS);
        write(200);
        table.readAt(positions);
        Question question = questionOf(Kind.PANELS);
        Set<String> statements = new HashSet<>();
        long key = busiest(Kind.KEY, "meter_id");
        long group = busiest(Kind.VIEW, "feeder_id");
        for (int panel = 0; panel < Panel.ALL.size(); panel++) {
            long subject = Question.subjectOf(panel, Panel.ALL.get(panel).isByKey() ? key : group);
            try (Reading reading = ledger.startReading(question, subject, null, nowMicros)) {
                List<ColumnBatch> answer = table.answer(reading.query());
                reading.judge(answer, tokenOf(positions));
                statements.add(reading.query().sql());
                assertThat(answer.getFirst().rowCount())
                        .as("%s", reading.query())
                        .isPositive();
            }
        }

        assertThat(complaints).isEmpty();
        assertThat(statements).hasSize(90);
    }

    @Test
    void aCutFromBeforeAnAcknowledgmentIsWrongEvenIfItsRowsMatch() throws Exception {
        open(METERS);
        write(10);
        long[] stale = positions.clone();
        write(1);
        table.readAt(stale);
        try (Reading reading = ledger.startReading(questionOf(Kind.RECENT), 0, null, nowMicros)) {
            reading.judge(table.answer(reading.query()), tokenOf(stale));
        }

        assertThat(complaints).singleElement().asString().contains("leaves out rows");
    }

    @Test
    void theJournalKeepsOnlyWhatOpenReadsNeed() throws Exception {
        open(METERS);
        Question question = questionOf(Kind.RECENT);
        write(20);
        Reading slow = ledger.startReading(question, 0, null, nowMicros);
        write(20);
        ledger.startReading(question, 0, null, nowMicros).close();
        slow.close();
        assertThat(question.tally().journalSize()).isBetween(1, 20);

        ledger.startReading(question, 0, null, nowMicros).close();
        assertThat(question.tally().journalSize()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, METERS, NOTES})
    void theAuditPassesWhatWasWrittenAndFailsTheTableAndItsViewOrIndexForOneRow(int tableIndex) throws Exception {
        open(tableIndex);
        write(30);
        table.readAt(positions);
        ledger.audit(table::answer);
        assertThat(complaints).isEmpty();
        assertThat(verdict.rightAnswers()).isGreaterThanOrEqualTo(2);

        String word = Vocabulary.word(Vocabulary.sampled().min().orElseThrow());
        table.execute("INSERT INTO stored FROM stored WHERE %s LIMIT 1"
                .formatted(tableIndex == NOTES ? "matches(note, '%s')".formatted(word) : "true"));
        ledger.audit(table::answer);
        assertThat(complaints)
                .anyMatch(complaint -> complaint.contains("audit of table"))
                .anyMatch(complaint -> complaint.contains(tableIndex == NOTES ? "audit of index" : "audit of view"));
    }

    @ParameterizedTest
    @ValueSource(ints = {METERS, NOTES})
    void aWithdrawnBatchMustBeAbsent(int tableIndex) throws Exception {
        open(tableIndex);
        write(10);
        Rows refused = new Rows(pool, new BatchBuilder(table.columns));
        new RowStream(spec, spec.streams().getFirst(), SHARD, pool, random).fill(refused, 0, 100, nowMicros, random);
        ledger.withdraw(ledger.record(0, refused));
        table.readAt(positions);
        ledger.audit(table::answer);
        assertThat(complaints).isEmpty();

        positions[0] += refused.count();
        table.append(0, positions[0], refused.toBatch());
        table.readAt(positions);
        ledger.audit(table::answer);
        assertThat(complaints).anyMatch(complaint -> complaint.contains("audit of table"));
    }

    @Test
    void theAuditNoticesOneChangedValue() throws Exception {
        open(METERS);
        write(10);
        table.readAt(positions);
        table.execute(
                "UPDATE stored SET voltage = voltage + 0.01 WHERE rowid = (SELECT min(rowid) FROM stored WHERE voltage > 0)");
        ledger.audit(table::answer);

        assertThat(complaints).singleElement().asString().contains("audit of table");
    }

    @Test
    void lagRunsFromTheLastMomentPassedAndAFallingWatermarkIsWrong() throws Exception {
        open(METERS);
        StageLags lags = new StageLags(ledger, spec, 0);
        write(5);
        long[] first = positions.clone();
        lags.mark(100, false);
        write(5);
        lags.mark(300, true);

        assertThat(lags.update(durableAt(first), 300)).containsEntry("durable", 200L);
        assertThat(lags.update(durableAt(positions), 300)).containsEntry("durable", 0L);
        assertThat(complaints).isEmpty();
        lags.update(durableAt(first), 300);
        assertThat(complaints).isNotEmpty().allMatch(complaint -> complaint.contains("fell from"));
    }

    private void open(int tableIndex) throws SQLException, IOException {
        Path everyKind = Files.writeString(directory.resolve("workload.json"), """
                {"extends": "halyard-burst", "tables": [{"name": "meter_readings", "reads":
                  [{"name": "lookup", "kind": "lookup", "per_second": 1, "window_seconds": 300},
                   {"name": "panels", "kind": "panels", "per_second": 1, "window_seconds": 300},
                   {"name": "scan", "kind": "scan", "per_second": 1}]}]}
                """);
        spec = WorkloadFile.read(everyKind.toString()).scaled(0.002).tables().get(tableIndex);
        table = new ReferenceTable(spec);
        pool = new Pool(spec, random);
        ledger = new WriteLedger(TABLE_ID, spec, SHARD, verdict);
        positions = new long[spec.partitions()];
    }

    /** Among the subjects that such reads ask about. */
    private long busiest(Kind kind, String column) {
        List<Long> sampled = Stream.generate(() -> questionOf(kind).anySubject(random))
                .limit(200)
                .toList();
        Query mode = Query.of("SELECT mode(%1$s) FROM stored WHERE %1$s IN %2$s".formatted(column, sampled));
        return table.answer(mode).getFirst().column(0).longAt(0);
    }

    private Question questionOf(Kind kind) {
        return ledger.questions().stream()
                .filter(question -> question.spec().kind() == kind)
                .findFirst()
                .orElseThrow();
    }

    private void write(int batches) throws SQLException {
        Rows rows = new Rows(pool, new BatchBuilder(table.columns));
        for (int batch = 0; batch < batches; batch++) {
            StreamSpec stream = spec.streams().get(batch % spec.streams().size());
            int partition = random.nextInt(positions.length);
            nowMicros += 100_000;
            new RowStream(spec, stream, SHARD, pool, random)
                    .fill(rows, random.nextInt(stream.producers()), 1 + random.nextInt(100), nowMicros, random);
            WriteLedger.Receipt receipt = ledger.record(partition, rows);
            positions[partition] += rows.count();
            table.append(partition, positions[partition], rows.toBatch());
            ledger.acknowledge(
                    receipt,
                    new WriteAck(Level.REPLICATED, TABLE_ID, partition, positions[partition], rows.count(), false));
            for (int index = 0; index < ledger.questions().size(); index++) {
                Question question = ledger.questions().get(index);
                receipt.subject(index).ifPresent(subject -> subjects.putIfAbsent(question, subject));
            }
        }
    }

    private static Token tokenOf(long[] cut) {
        return Token.of(List.of(new Cut(TABLE_ID, cut, 1, Floors.NONE)));
    }

    private static Watermarks durableAt(long[] cut) {
        return new Watermarks(Map.of("durable", new Watermarks.Stage(tokenOf(cut), cut, List.of())));
    }
}
