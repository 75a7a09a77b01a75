package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArgumentsTest {
    @TempDir
    Path directory;

    @Test
    void aMissingFileOfSettingsIsAWrongArgument() {
        TestCluster.Result result =
                TestCluster.run("node", "--config", directory.resolve("missing").toString());
        assertThat(result.err()).contains("Cannot read the settings");
        assertThat(result.exitCode()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({
        "up --nodes 2, 2, at least 3",
        "up --node 3, 2, --nodes",
        "up --nodes 3 --nodes 4, 2, only once",
        "up --port 65530, 2, do not fit",
        "up --set hot.max_byte=1, 2, Unknown setting: hot.max_byte",
        "up --set node.memory=lots, 2, a size such as",
        "up --set node.memory=100MiB, 2, Raise node.memory",
        "up --set auth.admin_key=alone, 2, cluster.secret",
        "up --set tls.key_file=alone, 2, TLS needs both",
        "up --set store.max_requests=0, 2, cannot be 0",
        "up --set hot.max_bytes=1, 2, at least 1MiB",
        "up --set store.prefix=a#b, 2, store.prefix cannot hold",
        "up --set node.id=mine, 2, chooses node.id itself",
        "wait TOKEN, 2, --stage",
        "wait TOKEN --stage durable --timeout 5, 2, a time such as",
        "sql --format xml, 2, --format",
        "sql --url 127.0.0.1:1 SELECT, 2, either --dir or --url",
        "cluster drain, 2, needs a node",
        "status, 3, There is no cluster",
        "down, 3, There is no cluster"
    })
    void mistakesAreExplainedBeforeAnythingStarts(String arguments, int exitCode, String message) {
        TestCluster.Result result = TestCluster.run((arguments + " --dir " + directory).split(" ", -1));
        assertThat(result.err()).contains(message).doesNotContain("\tat ");
        assertThat(result.exitCode()).isEqualTo(exitCode);
        assertThat(result.out()).isEmpty();
        assertThat(directory).isEmptyDirectory();
    }
}
