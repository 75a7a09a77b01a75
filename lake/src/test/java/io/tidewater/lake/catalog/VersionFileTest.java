package io.tidewater.lake.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionFileTest {
    @TempDir
    Path directory;

    @Test
    void aFileThatCannotBeReadJustNowIsKeptAndADamagedOneIsNot() throws IOException {
        Path target = directory.resolve("target");
        Path path = Files.createSymbolicLink(directory.resolve("file"), target);
        VersionFile<String> file = new VersionFile<>(path, String.class);
        Files.createDirectory(target);
        assertThat(file.read(Long.MAX_VALUE)).isEmpty();

        Files.delete(target);
        new VersionFile<>(target, String.class).write("saved");
        assertThat(file.read(Long.MAX_VALUE)).contains("saved");

        Files.write(target, new byte[64]);
        assertThat(file.read(Long.MAX_VALUE)).isEmpty();
        assertThat(path).doesNotExist();
    }
}
