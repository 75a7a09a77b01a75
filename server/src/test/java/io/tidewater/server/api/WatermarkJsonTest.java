package io.tidewater.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Cut;
import io.tidewater.core.Floors;
import io.tidewater.core.Position;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.cuts.Stage;
import io.tidewater.server.api.WatermarkJson.Reading;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WatermarkJsonTest {
    private static final long END = Position.of(1, 2);

    @Test
    void aViewThatIsMadeAgainIsAnnounced() throws IOException {
        assertThat(event(reading(7, END, 1), reading(8, 0, 1))).startsWith("event: watermarks");
    }

    @Test
    void aDeleteBringsANewTokenAlthoughNoPositionHasMoved() throws IOException {
        assertThat(event(reading(7, END, 1), reading(7, END, 1))).doesNotContain("event");
        assertThat(event(reading(7, END, 1), reading(7, END, 2)))
                .startsWith("event: changes")
                .contains(token(END, 2).toString());
    }

    private static String event(Reading last, Reading now) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        WatermarkJson.writeEvent(out, now, last);
        return out.toString(UTF_8);
    }

    private static Reading reading(long viewId, long position, int schemaVersion) {
        var stage = new Watermarks.Stage(token(position, schemaVersion), new long[] {position}, List.of());
        return new Reading(Set.of(new Stage("view:v", viewId)), new Watermarks(Map.of("view:v", stage)));
    }

    private static Token token(long position, int schemaVersion) {
        return Token.of(List.of(new Cut(1, new long[] {position}, schemaVersion, Floors.NONE)));
    }
}
