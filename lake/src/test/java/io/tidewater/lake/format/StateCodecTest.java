package io.tidewater.lake.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Position;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.log.ProducerState;
import io.tidewater.spi.log.Tenure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StateCodecTest {
    @Test
    void tenThousandProducersTakeUnderTenBytesABatch() {
        SplittableRandom random = new SplittableRandom(1);
        List<PartitionState> states = new ArrayList<>();
        for (int partition = 0; partition < 2_000; partition++) {
            List<ProducerState> producers = new ArrayList<>();
            for (int producer = 0; producer < 5; producer++) {
                long[] batches = new long[3 * ProducerState.REMEMBERED_BATCHES];
                for (int at = 0; at < batches.length; at += 3) {
                    batches[at] = Position.of(3, 1_000_000 + 70L * at);
                    batches[at + 1] = 40;
                    batches[at + 2] = random.nextInt();
                }
                producers.add(new ProducerState("collector-" + partition + "-" + producer, 1, 90_000, batches));
            }
            LogMark end = new LogMark(500_000, Position.of(3, 2_000_000));
            states.add(new PartitionState(partition, LogMark.START, end, new long[] {Position.of(1, 7)}, producers));
        }
        byte[] bytes = StateCodec.encode(states);
        assertThat(bytes.length).isLessThan(10_000 * 32 * 10);
        List<PartitionState> decoded = StateCodec.fold(2_000, List.of(bytes));
        assertThat(Records.toBytes(decoded)).isEqualTo(Records.toBytes(states));
    }

    @Test
    void aProducerOfTheFirstFormatKeepsItsGenerationAndGainsTenures() {
        // Partition 0, no records, and one producer: "p", in generation 3, at sequence 5.
        byte[] first = {0, 0, 0, 0, 0, 0, 2, 2, 'p', 6, 10, 0};
        Tenure opened = new Tenure(4, 2, 77, 5, false);
        ProducerState fenced = new ProducerState("p", 4, 5, new long[0], List.of(opened), "");
        byte[] second = StateCodec.encode(List.of(PartitionState.empty(0).withProducers(List.of(fenced))));

        assertThat(StateCodec.decode(first).getFirst().producers().getFirst().generation())
                .isEqualTo(3);
        ProducerState both = StateCodec.fold(1, List.of(first, second))
                .getFirst()
                .producers()
                .getFirst();
        assertThat(both.generation()).isEqualTo(4);
        assertThat(both.tenures()).containsExactly(new Tenure(3, 0, 0, 0, true), opened);
    }

    @Test
    void tenuresOfTheSecondFormatHaveNoIncarnation() {
        // As above, with two tenures: a mixed one of generation 3, and generation 4 of holder 7 from sequence 5.
        byte[] second = {0, 0, 0, 0, 0, 0, 2, 2, 'p', 3, 6, 0, 0, 1, 8, 14, 10, 0, 10, 0};

        assertThat(StateCodec.decode(second).getFirst().producers().getFirst().tenures())
                .containsExactly(new Tenure(3, 0, 0, 0, true), new Tenure(4, 0, 7, 5, false));
    }

    @Test
    void aBookmarkStaysUntilAnotherFollows() {
        List<byte[]> bodies = new ArrayList<>();
        List<String> latest = new ArrayList<>();
        for (String bookmark : List.of("", "first", "", "second")) {
            ProducerState wrote =
                    new ProducerState("p", 0, bodies.size() + 1, new long[] {7, 1, 9}, List.of(), bookmark);
            bodies.add(StateCodec.encode(List.of(PartitionState.empty(0).withProducers(List.of(wrote)))));
            latest.add(
                    StateCodec.fold(1, bodies).getFirst().producers().getFirst().bookmark());
        }

        assertThat(latest).containsExactly("", "first", "first", "second");
    }

    @Test
    void aDamagedSideFileIsRefused() {
        byte[] bytes = SideFile.STATE.wrap(List.of(new byte[] {1, 2}, new byte[] {3}));
        assertThat(SideFile.STATE.unwrap("key", bytes)).containsExactly(1, 2, 3);
        assertThatThrownBy(() -> SideFile.ROOT.unwrap("key", bytes)).hasMessageContaining("damaged");
        for (int at = 0; at < bytes.length; at++) {
            byte[] flipped = bytes.clone();
            flipped[at] ^= 1;
            byte[] cut = Arrays.copyOf(bytes, at);
            assertThatThrownBy(() -> SideFile.STATE.unwrap("key", flipped)).hasMessageContaining("damaged");
            assertThatThrownBy(() -> SideFile.STATE.unwrap("key", cut)).hasMessageContaining("damaged");
        }
    }
}
