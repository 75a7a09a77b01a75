package io.tidewater.scan.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.PositionRanges;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.task.ScanProtocol;
import io.tidewater.scan.task.ScanSpec;
import io.tidewater.spi.lake.ColumnFilter;
import java.util.List;
import org.junit.jupiter.api.Test;

class FirstPageTest extends ScanFixture {
    @Test
    void aTaskThatLacksAFileSaysSoUnlessItMayFetch() {
        write(10, 300);
        table.seal("n1");
        FakeNode node = nodes.get(1);
        node.cache.announcesWaits = true;
        ColumnFilter key = new ColumnFilter(KEY.fieldId(), 7L, 7L, List.of());
        ScanSpec job = ScanSpec.of(table.definition, new ScanRequest(table.cut(), null, COLUMNS, List.of(key), null));
        List<ScanProtocol.StoredFile> files = table.version(0).files().stream()
                .map(file -> new ScanProtocol.StoredFile(file.key(), file.sizeBytes(), file.rowCount()))
                .toList();

        assertThat(node.worker.readFirstPage(job, PositionRanges.EMPTY, files, false, soon()))
                .isEqualTo(ScanProtocol.Page.FETCHING);
        assertThat(node.worker
                        .readFirstPage(job, PositionRanges.EMPTY, files, true, soon())
                        .batches())
                .isNotEmpty();
    }
}
