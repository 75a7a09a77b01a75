package io.tidewater.scan.worker;

import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.scan.task.Job;
import java.util.List;
import io.tidewater.core.PositionRanges;
import io.tidewater.scan.task.ScanProtocol;
import io.tidewater.scan.ScanRequest;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;

class FirstPageTest extends ScanFixture {
    @Test
    void aTaskThatLacksAFileSaysSoUnlessItMayFetch() {
        write(10, 300);
        table.seal("n1");
        FakeNode node = nodes.get(1);
        node.cache.announcesWaits = true;
        ColumnFilter key = new ColumnFilter(KEY.fieldId(), 7L, 7L, List.of());
        Job job = Job.of(table.definition, new ScanRequest(table.cut(), null, COLUMNS, List.of(key), null));
        List<ScanProtocol.StoredFile> files = table.version(0).files().stream()
                .map(file -> new ScanProtocol.StoredFile(file.key(), file.sizeBytes(), file.rowCount()))
                .toList();

        assertThat(node.worker.readFirstPage(job, PositionRanges.EMPTY, files, false, soon())).isEqualTo(ScanProtocol.Page.FETCHING);
        assertThat(node.worker.readFirstPage(job, PositionRanges.EMPTY, files, true, soon()).batches()).isNotEmpty();
    }
}
