package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.spi.node.LocalPaths;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddressesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "backup s3:bucket",
                "backup s3:2027/copy",
                "backup nas:copies",
                "backup nas01:10-copies",
                "backup nas.example:",
                "backup 10.0.0.5:copies",
                "backup [::1]:copies",
                "backup ann@nas:10:30",
                "backup nas:/copies",
                "backup ann@nas:copies",
                "restore gs://bucket/copy",
                "load t s3a://bucket/rows.csv",
                "status --dir file:///cluster",
                "down --dir S3://bucket",
                "node --config s3://bucket/node.properties",
                "node --set node.id=a --set node.dir=s3://bucket/a"
            })
    void anAddressIsNotTakenForALocalPath(String command) {
        StringWriter said = new StringWriter();

        int exitCode = Tidewater.run(new PrintWriter(said), new PrintWriter(said), command.split(" "));

        assertThat(said.toString()).contains("only a path on this machine");
        assertThat(exitCode).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "./s3:/bucket/copy",
                "/backups/a:/b",
                "readings-10:30.csv",
                "backups/ann@10:30",
                "./s3:bucket",
                "copy-2027-01-10T02:13:06",
                "9:30",
                "sales: May.csv"
            })
    void aPathMayHaveAColon(String path) {
        assertThat(LocalPaths.parse(path)).isEqualTo(Path.of(path));
    }
}
