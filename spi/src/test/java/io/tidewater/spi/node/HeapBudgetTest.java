package io.tidewater.spi.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.task.Background;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapBudgetTest {
    private static final class FakeHeap implements Heap {
        double survivingFraction;
        long freeBytes = 1_000;
        long garbageBytes;
        int collections;

        @Override
        public long freeBytes() {
            return freeBytes;
        }

        @Override
        public double survivingFraction() {
            return survivingFraction;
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
    void aLargeLoanLeavesSmallOnesASixteenth() {
        heap.freeBytes = 2_048;
        HeapBudget borrowing = new MemoryPool(30, new Overdraft(1_024, heap, () -> nowMillis)).newBudget(0);
        borrowing.newClaim().resize(600);
        for (int round = 0; round < 2; round++) {
            var small = Stream.generate(borrowing::newClaim).limit(64).toList();
            small.forEach(claim -> claim.resize(1));
            assertThat(refusalOf(borrowing.newClaim(), 1)).isEqualTo(ErrorCode.OVERLOADED);
            small.forEach(HeapBudget.Claim::close);
        }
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
    void whileTheHeapIsTightTheSharesLeaveAThirdOfItToTheCollector() {
        long node = 384 << 20;
        MemoryPool large = new MemoryPool(3 * MemoryShare.POOL_FOR_EITHER.of(node), pool.overdraft());
        NodeContext context = new NodeContext(
                "n1",
                1,
                Path.of(""),
                1,
                node,
                new Settings(Map.of()),
                new Metrics(),
                null,
                new Background(),
                large,
                new AtomicLong());
        LongSupplier promised = () -> Stream.of(MemoryShare.values())
                        .filter(share -> share.place() == MemoryShare.Place.HEAP)
                        .mapToLong(context::bytesFor)
                        .sum()
                - 3 * large.stepBytes()
                + large.idleBytes();
        long usual = promised.getAsLong();

        heap.survivingFraction = 0.85;
        nowMillis += 100;
        assertThat(promised.getAsLong()).isLessThan(node / 8 * 3 * 2 / 3);
        SpareMemory spare = large.newSpare(100, 1_000);
        try (MemoryPool.Reservation _ = large.forSeal(large.stepBytes());
                MemoryPool.Reservation _ = large.forRequest(large.stepBytes())) {
            assertThat(catchThrowableOfType(TidewaterException.class, () -> large.forRequest(1))
                            .code())
                    .isEqualTo(ErrorCode.OVERLOADED);
            assertThat(spare.roomBytes()).isEqualTo(100);
        }

        heap.survivingFraction = 0.75;
        nowMillis += 100;
        assertThat(promised.getAsLong()).isEqualTo(usual);
        assertThat(spare.roomBytes()).isEqualTo(1_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {384L << 20, 4L << 30, 1L << 40})
    void allBudgetsFitInTheThirdThatNeitherSideIsSureOf(long node) {
        assertThat(Stream.of(MemoryShare.values())
                        .filter(share -> share.place() == MemoryShare.Place.POOL)
                        .mapToLong(share -> share.of(node))
                        .sum())
                .isLessThanOrEqualTo(MemoryShare.POOL_FOR_EITHER.of(node));
    }

    private static ErrorCode refusalOf(HeapBudget.Claim claim, long bytes) {
        return catchThrowableOfType(TidewaterException.class, () -> claim.resize(bytes))
                .code();
    }
}
