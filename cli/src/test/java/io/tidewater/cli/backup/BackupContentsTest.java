package io.tidewater.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.store.ClusterRecord;
import io.tidewater.core.schema.Schema;
import io.tidewater.lake.commit.TableImages;
import io.tidewater.lake.format.CommitId;
import io.tidewater.lake.format.Pointer;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackupContentsTest {
    private final List<TableDefinition> tables = new ArrayList<>(LongStream.range(0, 100)
            .mapToObj(id -> new TableDefinition(
                    id, "t" + id, 1, 1, List.of(new Schema(1, List.of(), 2)), 0, 0, 0, List.of(), List.of()))
            .toList());

    private int reads;

    @Test
    void eachVersionHasItsOwnDefinitionThoughRetentionChangesTheRecordBetweenAnyTwoReads() {
        BackupContents selection = BackupContents.of(
                () -> {
                    tables.set(reads, tables.get(reads).withFloors(1, false));
                    reads++;
                    return ClusterRecord.NONE.withTables(List.copyOf(tables));
                },
                id -> new TableImages.Image(
                        id, Pointer.to(new CommitId(tables.get((int) id).revision(), 0), 1, 1, "")));

        assertThat(selection.images())
                .hasSize(100)
                .map(image -> image.pointer().commit().version())
                .isEqualTo(selection.record().tables().stream()
                        .map(TableDefinition::revision)
                        .toList());
    }
}
