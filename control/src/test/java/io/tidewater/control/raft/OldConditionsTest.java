package io.tidewater.control.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldConditionsTest {
    @Test
    void aSegmentThatWasRenamedSinceItWasListedIsNotTakenForClean(@TempDir Path folder) {
        LiveSegment renamed = new LiveSegment(folder.resolve("log_inprogress_0"));

        assertThatThrownBy(() -> OldConditions.inSegment(renamed)).isInstanceOf(NoSuchFileException.class);
    }
}
