package io.tidewater.check.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordedHistoryTest {
    @TempDir
    Path folder;

    @Test
    void canBeReadUpToTheLastFaultWhileItIsWritten() throws IOException {
        Receipt receipt = new Receipt(new Batch(1, 2, 3), 4, 5, "token");
        Call call = new Call(Via.HTTP, "n1", 7, new Call.Failure(503, "UNAVAILABLE", "two\nlines", "", true));
        List<Event> events = List.of(
                new Event.Read(call, Event.Source.VIEW, receipt, null, true, Set.of(4), Map.of(4, new Digest(1, 2, 3))),
                new Event.Fault("kill", "n1", true));
        try (RecordedHistory history = new RecordedHistory(folder.resolve("history"))) {
            events.forEach(history::record);
            history.record(new Event.Wait(call, receipt, "durable"));

            try (Stream<Entry> entries = HistoryReader.read(folder.resolve("history"))) {
                assertThat(entries.map(Entry::event).toList()).isEqualTo(events);
            }
        }
    }

    @Test
    void sendsNothingOnBehalfOfAnEraThatIsOver() throws IOException {
        try (RecordedHistory history = new RecordedHistory(folder.resolve("history"))) {
            int era = history.era();
            history.endEra();

            assertThatThrownBy(() -> history.record(era, () -> {
                        throw new AssertionError("The exchange was made");
                    }))
                    .isInstanceOf(RecordedHistory.EraEnded.class);
        }
    }
}
