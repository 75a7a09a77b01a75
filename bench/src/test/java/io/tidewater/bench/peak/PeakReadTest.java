package io.tidewater.bench.peak;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Token;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeakReadTest {
    private final Gateway gateway = new Gateway(3, Instant.EPOCH);

    @Test
    void aLookupMustHoldWhatWasAcknowledgedAndNothingUnsent() {
        gateway.noteSent(12_008);
        gateway.noteWritten(Token.of(List.of()));
        gateway.noteSent(13_008);
        PeakRead read = PeakRead.lookup("SELECT $1, $2", gateway, 7);

        assertThat(read.withLiterals().sql()).isEqualTo("SELECT 3007, '1970-01-01T00:00:12.028'");
        assertThat(read.isRight()).accepts(rowsOfMeter(3, 13), rowsOfMeter(3, 14));
        assertThat(read.isRight()).rejects(rowsOfMeter(3, 12), rowsOfMeter(3, 15), rowsOfMeter(4, 14));
    }

    @Test
    void aViewMustHoldAnUnbrokenStart() {
        gateway.noteSent(4);
        gateway.noteWritten(Token.of(List.of()));
        gateway.noteSent(5);

        assertThat(PeakRead.ofView("", gateway).isRight())
                .accepts(new Answer(1, 10, 4), new Answer(2, 15, 5))
                .rejects(new Answer(1, 6, 3), new Answer(1, 11, 4), new Answer(1, 21, 6));
    }

    private static Answer rowsOfMeter(int first, int end) {
        Answer answer = Answer.EMPTY;
        for (long reading = first; reading < end; reading++) {
            answer = answer.plusRow(reading * Gateway.METERS + 8, 0);
        }
        return answer;
    }
}
