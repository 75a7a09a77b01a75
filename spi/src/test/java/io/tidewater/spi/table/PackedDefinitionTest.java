package io.tidewater.spi.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidewater.core.Position;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.core.wire.Records;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PackedDefinitionTest {
    private static final List<Column> COLUMNS =
            List.of(new Column(3, "sensor", ColumnType.BIGINT, true), new Column(4, "wh", ColumnType.BIGINT, true));

    private final TableDefinition table = new TableDefinition(
                    1,
                    "t",
                    1,
                    2,
                    List.of(new Schema(1, COLUMNS.subList(0, 1), 3), new Schema(2, COLUMNS, 4)),
                    0,
                    0,
                    0,
                    List.of(),
                    List.of())
            .withDeletion(new Deletion(3, List.of(Position.NONE, Position.of(1, 5)), "true", List.of(), 0))
            .withDeletion(new Deletion(4, List.of(Position.of(9, 1), Position.of(1, 7)), "true", List.of(), 0));

    @Test
    void aBoundaryKeepsEveryPosition() {
        Random random = new Random(1);
        for (int round = 0; round < 2_000; round++) {
            int epochs = 1 << random.nextInt(31);
            long indexes = 1L << random.nextInt(33);
            long least = random.nextLong((1L << 32) - indexes + 1);
            List<Long> positions = Stream.generate(
                            () -> Position.of(random.nextInt(epochs), least + random.nextLong(indexes)))
                    .limit(round < 10 ? 100_000 : random.nextInt(1, 40))
                    .toList();

            assertThat(List.copyOf(PackedBoundary.of(positions))).isEqualTo(positions);
        }
    }

    @Test
    void itReadsBackAsItWasFromMessagesAndFromTheRecord() throws IOException {
        ObjectMapper json = Records.configure(new ObjectMapper());
        TableDefinition converted = table.withConverted(table.deletions()
                        .getFirst()
                        .withPositions(new DeletedPositions(new byte[] {1, 2}, null), 5))
                .withConvertedInNewGeneration(table.deletions()
                        .getLast()
                        .withPositions(new DeletedPositions(null, new StoredObject("key", 600, -7)), 5))
                .skipping(100);

        assertThat(table.packed()).isEqualTo(table);
        assertThat(converted.revision()).isEqualTo(table.revision() + 3);
        for (TableDefinition any : List.of(table, table.packed(), converted)) {
            TableDefinition read = json.treeToValue(json.readTree(json.writeValueAsBytes(any)), TableDefinition.class);
            assertThat(read)
                    .isEqualTo(any)
                    .isEqualTo(Records.fromBytes(Records.toBytes(any), TableDefinition.class))
                    .hasSameHashCodeAs(any);
            assertThat(json.writeValueAsString(read)).isEqualTo(json.writeValueAsString(any));
        }
        assertThat(json.<JsonNode>valueToTree(table).findValues("columns")).hasSize(4);
        assertThat(json.<JsonNode>valueToTree(converted).findValues("columns")).hasSize(2);
    }

    @Test
    void aDeleteIsConvertedOnlyOnce() {
        Deletion plain = table.deletions().getFirst().asPlain();

        assertThatThrownBy(() -> table.withConverted(plain).withConverted(plain))
                .hasMessageContaining("left to convert");
    }
}
