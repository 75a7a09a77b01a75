package io.tidewater.lake.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.log.ProducerState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StateMergerTest {
    private static final int PARTITIONS = 4;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<String, Long> sequences = new HashMap<>();
    private final LogMark[] ends = new LogMark[PARTITIONS];

    @Test
    void aCheckpointInSmallSlicesHoldsEachProducerOnceAndAddsUpToItsDeltas() {
        Arrays.fill(ends, LogMark.START);
        List<byte[]> deltas = new ArrayList<>();
        List<byte[]> slices = List.of();
        for (int round = 0; round < 12; round++) {
            StateMerger folder = new StateMerger();
            for (int file = 0; file < 5; file++) {
                List<PartitionState> delta = List.of(nextDelta(random.nextInt(Math.min(round + 1, PARTITIONS))));
                deltas.add(StateCodec.encode(delta));
                folder.add(delta);
            }
            StateMerger again = new StateMerger();
            again.add(StateCodec.decode(StateCodec.encode(folder.deltas())));
            List<byte[]> next = new ArrayList<>();
            again.mergeInto(
                    slices.stream().map(StateCodec::decode).iterator(),
                    5_000,
                    slice -> next.add(StateCodec.encode(slice)));
            slices = next;

            assertThat(StateCodec.fold(PARTITIONS, slices))
                    .usingRecursiveComparison()
                    .ignoringCollectionOrderInFields("producers")
                    .isEqualTo(StateCodec.fold(PARTITIONS, deltas));
        }

        List<Integer> sizes = slices.stream()
                .map(slice -> StateCodec.decode(slice).stream()
                        .mapToInt(state -> state.producers().size())
                        .sum())
                .toList();
        assertThat(sizes).hasSizeGreaterThan(5).allMatch(size -> size <= 25);
        assertThat(sizes.stream().mapToInt(size -> size).sum()).isEqualTo(sequences.size());
    }

    private PartitionState nextDelta(int partition) {
        LogMark from = ends[partition];
        long position = from.position();
        List<ProducerState> producers = new ArrayList<>();
        for (int number : random.ints(0, 60).distinct().limit(8).toArray()) {
            String name = number + "-" + partition;
            long[] batch = {++position, 1, random.nextInt()};
            producers.add(new ProducerState(name, 0, sequences.merge(name, 1L, Long::sum), batch));
        }
        ends[partition] = new LogMark(position, position);
        return new PartitionState(partition, from, ends[partition], new long[] {from.position()}, producers);
    }
}
