package io.tidewater.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.spi.log.ProducerState;
import io.tidewater.spi.log.Tenure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredProducerTest {
    @ParameterizedTest
    @CsvSource({"0,''", "0,page-one", "3,''", "3,page-one"})
    void aProducerReadsBackWithOrWithoutTenuresAndABookmark(int generation, String bookmark) {
        List<Tenure> tenures = generation == 0 ? List.of() : List.of(new Tenure(generation, 2, 77, 5, false));
        long[] batches = new long[3 * ProducerState.REMEMBERED_BATCHES];
        ProducerState state = new ProducerState("p", generation, 40, batches, tenures, bookmark);
        ByteBuf bytes = Unpooled.buffer();

        ReplicaSnapshot.writeProducer(state, bytes);

        assertThat(ReplicaSnapshot.readProducer(bytes))
                .usingRecursiveComparison()
                .isEqualTo(state);
        assertThat(bytes.isReadable()).isFalse();
    }

    @Test
    void tenuresOfFormatFourHaveNoIncarnation() {
        ByteBuf bytes = Unpooled.buffer().writeByte(2);
        bytes.writeIntLE(3).writeIntLE(0).writeLongLE(0).writeBoolean(true);
        bytes.writeIntLE(4).writeIntLE(77).writeLongLE(5).writeBoolean(false);

        assertThat(ReplicaSnapshot.readTenures(bytes))
                .containsExactly(new Tenure(3, 0, 0, 0, true), new Tenure(4, 0, 77, 5, false));
    }
}
