package io.tidewater.reads.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.reads.rows.Extractor;
import io.tidewater.reads.rows.RowLayout;
import io.tidewater.reads.rows.Subject;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ExtractsTest {
    private static final List<Column> COLUMNS =
            List.of(new Column(3, "k", ColumnType.BIGINT, true), new Column(4, "v", ColumnType.BIGINT, true));
    private static final Subject WHOLE = new Subject(1, 1, 0, null, COLUMNS, 0, -1, 0, 1);
    private static final int SHARDS = 4;
    private static final long START = 1L << 32;

    @Test
    void everyShardGetsJustWhatItWouldHaveExtractedItselfHoweverSeldomItAsks() {
        Random random = new Random(1);
        Extracts extracts = extracts(64 << 20);
        long[] held = new long[SHARDS];
        Arrays.fill(held, START);
        int parts = 0;
        for (long end = extracts.endFor(0, START); end < START + 2_000_000; ) {
            long through = end + 1 + random.nextInt(random.nextInt(50) == 0 ? 100_000 : 100);
            extracts.append(0, through, 0, entries(WHOLE, end, through));
            end = through;
            int shard = random.nextInt(200) == 0 ? 0 : random.nextInt(1, SHARDS);

            Rounds.Answer answer = ask(extracts, shard, held[shard], end, 0);

            Bytes own = entries(WHOLE.inShard(shard, SHARDS), held[shard], answer.through()[0]);
            assertThat(Arrays.equals(answer.entries(), 0, answer.entries().length, own.array, 0, own.at))
                    .isTrue();
            assertThat(answer.proved()).isEqualTo(answer.through()[0] == end);
            held[shard] = answer.through()[0];
            parts += answer.proved() ? 0 : 1;
        }
        assertThat(parts).as("answers that were cut short").isPositive();
    }

    @Test
    void itDeclinesWhatItsChunksDoNotHoldExactly() {
        Extracts extracts = extracts(1_000);
        extracts.endFor(0, START);
        for (long end = START; end < START + 100; end += 10) {
            extracts.append(0, end + 10, 50, entries(WHOLE, end, end + 10));
        }

        assertThat(ask(extracts, 0, START + 80, START + 100, 50)).isNotNull();
        assertThat(ask(extracts, 0, START + 85, START + 100, 50))
                .as("within a chunk")
                .isNull();
        assertThat(ask(extracts, 0, START + 80, START + 101, 50))
                .as("not yet extracted")
                .isNull();
        assertThat(ask(extracts, 0, START + 80, START + 100, 49))
                .as("an earlier time")
                .isNull();
        assertThat(ask(extracts, 0, START, START + 100, 50))
                .as("beyond the budget")
                .isNull();
        extracts.endFor(0, 2 * START);
        assertThat(ask(extracts, 0, START + 80, 2 * START, 50))
                .as("an earlier epoch")
                .isNull();
    }

    private static Extracts extracts(long maxBytes) {
        return new Extracts(new RowLayout(WHOLE), SHARDS, new Extracts.Budget(maxBytes));
    }

    private static Rounds.Answer ask(Extracts extracts, int shard, long after, long through, long since) {
        MirrorProtocol.Part part = new MirrorProtocol.Part("n1", new int[] {0}, new long[] {after});
        return extracts.answer(shard, since, part, new long[] {through}, new Bytes());
    }

    private static Bytes entries(Subject subject, long after, long through) {
        BatchBuilder batch = new BatchBuilder(COLUMNS);
        LongStream.rangeClosed(after + 1, through).forEach(position -> batch.addRow(position * 7, position));
        Bytes entries = new Bytes();
        new Extractor(new RowLayout(subject)).addMade(batch.build(), Subject.ALWAYS, entries);
        return entries;
    }
}
