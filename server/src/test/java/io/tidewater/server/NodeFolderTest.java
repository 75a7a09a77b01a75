package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeFolderTest {
    @TempDir
    Path root;

    @Test
    void anOpenFolderIsClosedAndSoIsALogOnAnotherDisk() throws IOException {
        Path node = folder("node", "755");
        Path log = folder("disk", "775");
        Files.createSymbolicLink(node.resolve("log"), log);

        NodeFolder.claim(node, "n1", 1L << 30).close();

        assertThat(modeOf(node)).endsWith("0700");
        assertThat(modeOf(log)).endsWith("0700");
    }

    @Test
    void aFolderThatAllUsersShareStaysOpenButNotTheRowsInIt() throws IOException {
        Path shared = folder("shared", "1777");
        Path spill = folder("shared/engine/spill", "755");

        NodeFolder.claim(shared, "n1", 1L << 30).close();

        assertThat(modeOf(shared)).endsWith("1777");
        assertThat(modeOf(spill)).endsWith("0700");
    }

    private Path folder(String name, String mode) throws IOException {
        return Files.setAttribute(Files.createDirectories(root.resolve(name)), "unix:mode", Integer.parseInt(mode, 8));
    }

    private static String modeOf(Path folder) throws IOException {
        return Integer.toOctalString((int) Files.getAttribute(folder, "unix:mode"));
    }
}
