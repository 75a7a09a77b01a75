package io.tidewater.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private record Item(String sender, int number, int bytes) {}

    private final FairQueue<Item> queue = new FairQueue<>(Item::bytes);

    @Test
    void sendersGetEqualBytesWhateverTheirBatchesAndKeepTheirOrder() {
        for (int number = 0; number < 5_000; number++) {
            add("large", number, 100_000);
            add("small", number, 1_000);
        }

        List<Item> served = new ArrayList<>();
        while (served.size() < 2_020) {
            served.add(queue.poll(false));
        }

        assertThat(served).filteredOn(item -> item.sender().equals("large")).hasSizeBetween(19, 21);
        assertThat(served.stream().filter(item -> item.sender().equals("small")).map(Item::number))
                .isSorted();
    }

    @Test
    void aQuietSenderGoesFirstAndOneThatComesStraightBackDoesNot() {
        for (int flood = 0; flood < 10; flood++) {
            add("flood" + flood, 0, 100_000);
        }
        for (int turn = 0; turn < 100; turn++) {
            Item done = queue.poll(false);
            add(done.sender(), done.number() + 1, 100_000);
        }
        assertThat(queue.poll(true)).isNull();

        add("quiet", 0, 500);

        assertThat(queue.poll(true).sender()).isEqualTo("quiet");
    }

    @Test
    void aCrowdOfTinySendersIsServedOneItemEachInTurn() {
        for (int number = 0; number < 10; number++) {
            for (int sender = 0; sender < 1_000; sender++) {
                add("tiny" + sender, number, 600);
            }
        }

        for (int served = 0; served < 10_000; served++) {
            assertThat(queue.poll(false).number()).isEqualTo(served / 1_000);
        }
    }

    @Test
    void removedItemsAreNeverServed() {
        add("a", 0, 10);
        add("a", 1, 10);

        assertThat(queue.remove(item -> item.number() == 0, _ -> false)).hasSize(1);

        assertThat(queue.poll(false).number()).isEqualTo(1);
        assertThat(queue.poll(false)).isNull();
        assertThat(queue.waitingBytes()).isZero();
    }

    @Test
    void itemsThatDependOnARemovedOneGoWithIt() {
        List.of(0, 1, 2).forEach(number -> add("a", number, 10));
        add("b", 2, 10);

        assertThat(queue.remove(item -> item.number() == 1, _ -> true))
                .containsExactly(new Item("a", 1, 10), new Item("a", 2, 10));
        assertThat(queue.waitingBytes()).isEqualTo(20);
    }

    private void add(String sender, int number, int bytes) {
        queue.add(sender, new Item(sender, number, bytes));
    }
}
