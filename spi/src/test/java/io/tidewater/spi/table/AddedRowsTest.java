package io.tidewater.spi.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Position;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AddedRowsTest {
    private static final long FULL_EPOCH = 0xFFFF_FFFFL;
    private static final long FIRST = 1;
    private static final long RESTORED = 2;

    @Test
    void trillionsOfRowsPassEveryStartOfAnEpoch() {
        assertThat(AddedRows.advance(Position.NONE, FULL_EPOCH)).isEqualTo(Position.of(0, FULL_EPOCH));
        assertThat(AddedRows.advance(Position.NONE, FULL_EPOCH + 1)).isEqualTo(Position.of(1, 1));
        assertThat(AddedRows.roomFrom(Position.of(3, FULL_EPOCH))).isEqualTo(1);

        AddedRows rows = AddedRows.NONE.resumedIn(FIRST, false, 5).plus(3_000_000_000_000L, 0);
        assertThat(rows.count(Position.NONE, Long.MAX_VALUE)).isEqualTo(3_000_000_000_000L);
        assertThat(rows.count(Position.of(0, FULL_EPOCH - 1), Position.of(1, 2)))
                .isEqualTo(3);
    }

    @Test
    void aRestoreLeapsOnceAndPastAllThatALargeTableCanHaveLost() {
        AddedRows kept = AddedRows.NONE.resumedIn(FIRST, false, 5).plus(5_000 * FULL_EPOCH + 10, 0);
        long lost = kept.plus(1_000 * FULL_EPOCH, 0).through();

        AddedRows resumed = kept.resumedIn(RESTORED, true, 2_001).plus(4, 0);

        assertThat(resumed.through() - 4).isGreaterThan(lost);
        assertThat(resumed.resumedIn(RESTORED, true, 2_050)).isEqualTo(resumed);
        assertThat(resumed.count(kept.through() - 1, resumed.through())).isEqualTo(5);
        assertThat(LongStream.of(kept.through(), kept.through() + 1, lost, resumed.through(), resumed.through() + 1)
                        .mapToObj(resumed::has))
                .containsExactly(true, false, false, true, false);
    }

    @Test
    void aTablesFirstRowsLeapOnlyIfItIsOlderThanTheRestore() {
        assertThat(AddedRows.NONE.resumedIn(RESTORED, true, 2_001).through()).isEqualTo(Position.of(2_001, 0));
        assertThat(AddedRows.NONE.resumedIn(RESTORED, false, 2_001).through()).isEqualTo(Position.NONE);
    }

    @Test
    void foldedRanksGiveEachStreamedRowTheAddedOnesBeforeIt() {
        EditLog.Folder folder = new EditLog.Folder() {
            @Override
            public StoredObject write(EditLog page) {
                return new StoredObject("page", 0, 0);
            }

            @Override
            public List<Deletion> merge(List<Deletion> removed) {
                return removed;
            }

            @Override
            public DeletedPositions ranksOf(EditLog page) {
                return new DeletedPositions(ranksIn(page).lastLogToBytes(), null);
            }
        };
        Random random = new Random(1);
        List<Long> bases = new ArrayList<>();
        EditLog log = EditLog.EMPTY;
        long basis = 0;
        for (int number = 1; number <= 700; number++) {
            int rows = random.nextInt(3);
            basis += random.nextInt(2);
            bases.addAll(Collections.nCopies(rows, basis));
            log = log.with(
                    new Edit(
                            number,
                            number,
                            1,
                            List.of(basis),
                            rows,
                            List.of(),
                            log.added().plus(rows, 0),
                            null,
                            null),
                    folder);
            AddedRanks ranks = ranksIn(log);
            assertThat(LongStream.rangeClosed(1, basis + 1)
                            .allMatch(streamed -> ranks.turnOf(0, streamed)
                                    == bases.stream()
                                            .filter(read -> read < streamed)
                                            .count()))
                    .isTrue();
        }
        assertThat(ranksIn(log).lastLogToBytes())
                .hasSize(2 * Long.BYTES * Set.copyOf(bases).size());
    }

    private static AddedRanks ranksIn(EditLog log) {
        return AddedRanks.of(log, stored -> ByteBuffer.wrap(stored.bytes()), 1);
    }
}
