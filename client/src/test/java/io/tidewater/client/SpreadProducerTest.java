package io.tidewater.client;

import static io.tidewater.client.ModelPartition.batchOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Token;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SpreadProducerTest {
    private static final ProducerOptions OPTIONS = ProducerOptions.named("p");

    @AutoClose
    private final FakeCluster cluster = new FakeCluster();

    @BeforeEach
    void divideTheTable() {
        cluster.partitions = 4;
    }

    @Test
    void batchesTakeEveryPartitionInTurnThroughAFailoverAndOneTokenCoversThem() {
        try (TidewaterClient client = cluster.client().build()) {
            SpreadProducer producer = client.table("t").spreadProducer(OPTIONS, 4);
            LongStream.range(0, 50).forEach(value -> producer.send(batchOf(value)));
            cluster.kill(0);
            LongStream.range(50, 100).forEach(value -> producer.send(batchOf(value)));
            cluster.elect(1);
            Token token = producer.flush().join();

            assertThat(producer.lanes()).extracting(Producer::partition).containsExactlyInAnyOrder(0, 1, 2, 3);
            assertThat(values(producer)).isEqualTo(upTo(100));
            assertThat(producer.lanes())
                    .allSatisfy(lane -> assertThat(token.marks())
                            .contains(new Token.Mark(
                                    ModelPartition.TABLE_ID,
                                    lane.partition(),
                                    cluster.of(lane.id()).positionOf(24))));
        }
    }

    @Test
    void addedRowsFillOneBatchAtATime() {
        try (TidewaterClient client = cluster.client().build()) {
            SpreadProducer producer =
                    client.table("t").spreadProducer(OPTIONS.batchBytes(1_000).linger(Duration.ofHours(1)), 3);
            LongStream.range(0, 1_000).forEach(value -> producer.add(value, null));
            producer.close();

            assertThat(values(producer)).isEqualTo(upTo(1_000));
            assertThat(producer.lanes()).allSatisfy(lane -> {
                assertThat(cluster.of(lane.id()).batchCount()).isBetween(3, 8);
                List<Long> own = cluster.of(lane.id()).values();
                assertThat(own.get(10)).isEqualTo(own.getFirst() + 10);
            });
        }
    }

    @Test
    void aSourceThatStartsAgainWritesEachBatchOnceHoweverFarEachLaneHadGot() {
        try (TidewaterClient client = cluster.client().build()) {
            SpreadProducer first = client.table("t").spreadProducer(OPTIONS, 3);
            // As if it had died with the batches 2, 4, 5, 7 and 8 in flight.
            LongStream.of(0, 3, 6, 9, 1)
                    .forEach(number -> first.lanes().get((int) number % 3).send(batchOf(number)));
            first.close();

            SpreadProducer second = client.table("t").spreadProducer(OPTIONS, 3);
            assertThat(second.firstUnsent()).isEqualTo(2);
            assertThatThrownBy(() -> second.sendOnce(4, batchOf(4))).hasMessageContaining("the next to send is 2");
            assertThat(LongStream.range(0, 12).filter(number -> second.sendOnce(number, batchOf(number))))
                    .containsExactly(2L, 4L, 5L, 7L, 8L, 10L, 11L);
            assertThatThrownBy(() -> second.send(batchOf(12))).isInstanceOf(IllegalStateException.class);
            second.close();

            assertThat(values(second)).isEqualTo(upTo(12));
        }
    }

    @Test
    void thereCannotBeMoreLanesThanPartitions() {
        try (TidewaterClient client = cluster.client().build()) {
            assertThatThrownBy(() -> client.table("t").spreadProducer(OPTIONS, 5))
                    .hasMessageContaining("has 4 partitions");
        }
    }

    private List<Long> values(SpreadProducer producer) {
        return producer.lanes().stream()
                .flatMap(lane -> cluster.of(lane.id()).values().stream())
                .sorted()
                .toList();
    }

    private static List<Long> upTo(int count) {
        return LongStream.range(0, count).boxed().toList();
    }
}
