package io.tidewater.spi.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
    private static final class FakeHeap implements Heap {
        long freeBytes = 1_000;
        long garbageBytes;
        int collections;

        @Override
        public long freeBytes() {
            return freeBytes;
        }

        @Override
        public void collectGarbage() {
            collections++;
            freeBytes += garbageBytes;
            garbageBytes = 0;
        }
    }

    private long nowMillis;
    private final FakeHeap heap = new FakeHeap();
    private final MemoryPool pool = new MemoryPool(30, new Overdraft(90, heap, () -> nowMillis));
    private final HeapBudget budget = pool.newBudget(10);

    @Test
    void whatItHoldsIsNotLentAgain() {
        budget.newClaim().resize(10);
        assertThat(pool.newSpare(30).tryTake(21)).isFalse();
        assertThat(pool.newSpare(30).tryTake(20)).isTrue();
    }

    @Test
    void aCrowdBorrowsAThirdAndOneAloneAll() {
        HeapBudget.Claim first = budget.newClaim();
        HeapBudget.Claim second = budget.newClaim();
        first.resize(15);
        second.resize(15);
        assertThat(refusalOf(second, 16)).isEqualTo(ErrorCode.OVERLOADED);

        first.close();
        second.resize(90);
        assertThat(refusalOf(second, 91)).isEqualTo(ErrorCode.TOO_LARGE);
        budget.newClaim().resize(10);
        assertThat(budget.usedBytes()).isEqualTo(100);
    }

    @Test
    void nothingIsBorrowedThatOtherSharesAreUsing() {
        heap.freeBytes = 20;
        HeapBudget.Claim claim = budget.newClaim();
        assertThat(refusalOf(claim, 50)).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(refusalOf(claim, 50)).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(heap.collections).isOne();

        heap.garbageBytes = 30;
        nowMillis += 2_000;
        claim.resize(50);
        assertThat(budget.usedBytes()).isEqualTo(50);
    }

    @Test
    void allBudgetsFitInTheThirdThatNeitherSideIsSureOf() {
        long node = 384 << 20;
        assertThat(MemoryShare.POSTGRES_CONNECTIONS.of(node)
                        + MemoryShare.PAUSED_STATEMENTS.of(node)
                        + MemoryShare.DEAD_ROWS_OF_SCANS.of(node))
                .isLessThanOrEqualTo(MemoryShare.POOL_FOR_EITHER.of(node));
    }

    private static ErrorCode refusalOf(HeapBudget.Claim claim, long bytes) {
        return catchThrowableOfType(TidewaterException.class, () -> claim.resize(bytes))
                .code();
    }
}
