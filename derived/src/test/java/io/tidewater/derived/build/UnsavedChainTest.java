package io.tidewater.derived.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.PositionRanges;
import io.tidewater.derived.piece.EmptyPieces;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.RowBounds;
import io.tidewater.derived.store.Manifest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An {@link UnsavedChain} under its {@link MergePolicy}, on a clock that counts steps. */
class UnsavedChainTest {
    private static final long SETTLE = 10;
    private static final long SAVE_AFTER = 100;
    private static final long MANY_ROWS = 1_000;
    private static final UnsavedChain.Series LIVE = new UnsavedChain.Series(0, null);

    private final UnsavedChain chain = new UnsavedChain();
    private final MergePolicy policy = new MergePolicy(SETTLE, SAVE_AFTER, MANY_ROWS, 512 << 20, 400);

    @Test
    void whenAnotherNodeSavesFirstOnlyThePiecesThatOverlapAreLetGo() {
        List<Piece> pieces = List.of(piece(0, 0, 5), piece(0, 5, 9), piece(1, 0, 4), piece(0, 9, 12));
        pieces.forEach(piece -> chain.append(piece, LIVE, 0));

        assertThat(chain.rebase(new long[] {5, 2})).containsExactly(pieces.get(0), pieces.get(2));

        assertThat(chain.held()).isEqualTo(PositionRanges.of(0, 5, 12));
        assertThat(chain.append(piece(0, 11, 15), LIVE, 0)).isFalse();
        assertThat(chain.append(piece(1, 1, 4), LIVE, 0)).isFalse();
        assertThat(chain.append(piece(1, 2, 4), LIVE, 0)).isTrue();
    }

    @Test
    void piecesBehindAGapWaitUntilItIsFilled() {
        long[] boundary = {0, 0};
        chain.append(piece(0, 0, 5), LIVE, 0);
        chain.append(EmptyPieces.of(PositionRanges.between(new long[] {5, 7}, new long[] {8, 9})), LIVE, 0);
        chain.append(piece(0, 8, 10), LIVE, 0);
        assertThat(UnsavedChain.followingOn(chain.links(), boundary))
                .containsExactly(chain.links().getFirst());

        chain.append(piece(1, 0, 7), new UnsavedChain.Series(0, GapGroup.FIRST), 0);
        assertThat(UnsavedChain.followingOn(chain.links(), boundary)).hasSize(4);
    }

    @Test
    void aLargeClusterSavesByRowsOrAfterAMove() {
        long[] boundary = {0, 0};
        chain.append(piece(0, 0, 5), LIVE, 0);
        assertThat(policy.toSave(chain.links(), boundary, 0, 3, SAVE_AFTER)).hasSize(1);
        assertThat(policy.toSave(chain.links(), boundary, 0, 1_000, 49 * SAVE_AFTER))
                .isEmpty();
        assertThat(policy.toSave(chain.links(), boundary, 0, 1_000, 50 * SAVE_AFTER))
                .hasSize(1);
        assertThat(policy.toSave(chain.links(), boundary, 1, 1_000, 1)).hasSize(1);

        chain.append(piece(0, 5, MANY_ROWS), LIVE, 0);
        assertThat(policy.toSave(chain.links(), boundary, 0, 1_000, SAVE_AFTER)).hasSize(2);
    }

    @Test
    void fewRowsWaitLongerAmongManyStagesButNotAfterAMove() {
        chain.append(piece(0, 0, 5), LIVE, 0);
        assertThat(policy.nanosToPutOff(chain.links(), 0, 16, 1)).isZero();
        assertThat(policy.nanosToPutOff(chain.links(), 0, 160, SAVE_AFTER)).isEqualTo(9 * SAVE_AFTER);
        assertThat(policy.nanosToPutOff(chain.links(), 0, 5_000, 30 * SAVE_AFTER - 1))
                .isOne();
        assertThat(policy.nanosToPutOff(chain.links(), 0, 5_000, 31 * SAVE_AFTER))
                .isZero();
        assertThat(policy.nanosToPutOff(chain.links(), 1, 160, 1)).isZero();

        chain.append(piece(0, 5, MergePolicy.FEW_ROWS + 1), LIVE, 0);
        assertThat(policy.nanosToPutOff(chain.links(), 0, 160, 1)).isZero();
    }

    @Test
    void savesOnlyDurableRowsAndStaysShort() {
        long[] durable = {0, 0};
        long saved = 0;
        for (long now = 1; now <= 3_000; now++) {
            chain.append(piece(0, now - 1, now), LIVE, now);
            // Rows become durable every 150 steps, except during a long outage.
            if (now % 150 == 0 && (now < 1_000 || now > 2_500)) {
                durable[0] = now - 3;
            }
            List<UnsavedChain.Link> ready = chain.links().stream()
                    .filter(link -> link.piece().ranges().liesWithin(durable))
                    .toList();
            for (UnsavedChain.Link link : policy.toSave(ready, new long[] {saved, 0}, 0, 3, now)) {
                saved = link.piece().ranges().through(0);
                assertThat(saved).isLessThanOrEqualTo(Math.min(durable[0], now - SETTLE));
            }
            chain.rebase(new long[] {saved, 0});
            List<UnsavedChain.Link> run = policy.toMergeUnsaved(chain.links(), durable, now);
            if (!run.isEmpty()) {
                assertThat(now - run.getLast().lastNanos()).isGreaterThanOrEqualTo(SETTLE);
                chain.replace(
                        run,
                        piece(
                                0,
                                run.getFirst().piece().ranges().after(0),
                                run.getLast().piece().ranges().through(0)));
            }
            assertThat(chain.links()).hasSizeLessThan(40);
        }
        assertThat(saved).isGreaterThan(2_700);
    }

    @Test
    void savedPiecesStayFewAndEachByteIsMergedAFewTimes() {
        List<Manifest.Entry> pieces = new ArrayList<>();
        long mergedBytes = 0;
        for (int save = 0; save < 20_000; save++) {
            pieces.add(new Manifest.Entry("save" + save, 100_000, "n1", RowBounds.UNKNOWN));
            for (var inputs = policy.toMergeSaved(pieces); !inputs.isEmpty(); inputs = policy.toMergeSaved(pieces)) {
                long bytes =
                        inputs.stream().mapToLong(Manifest.Entry::sizeBytes).sum();
                pieces.removeAll(inputs);
                pieces.add(new Manifest.Entry("merge" + mergedBytes, bytes, "n1", RowBounds.UNKNOWN));
                mergedBytes += bytes;
            }
            assertThat(pieces).hasSizeLessThan(32);
        }
        assertThat(mergedBytes).isLessThan(6 * 20_000 * 100_000L);
    }

    private static Piece piece(int partition, long after, long through) {
        return EmptyPieces.of(PositionRanges.of(partition, after, through));
    }
}
