package io.tidewater.cli;

import io.tidewater.spi.node.LocalPaths;
import io.tidewater.standin.Faults;
import io.tidewater.standin.StoreServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

@Command(name = "store", description = "Run the stand-in S3 server in the foreground.", showDefaultValues = true)
final class StoreCommand extends Subcommand {
    @Option(names = "--dir", paramLabel = "D", required = true, description = "The folder for its objects.")
    private Path directory;

    @Option(
            names = "--host",
            paramLabel = "HOST",
            defaultValue = "127.0.0.1",
            description = "The address to listen on.")
    private String host;

    @Option(names = "--port", paramLabel = "P", defaultValue = "7400", description = "The port to listen on.")
    private int port;

    @Option(
            names = "--bucket",
            paramLabel = "NAME",
            defaultValue = "tidewater",
            description = "The cluster's bucket. It also has one named files.")
    private String bucket;

    @Option(
            names = "--access-key",
            paramLabel = "KEY",
            required = true,
            defaultValue = "${env:TIDEWATER_STORE_ACCESS_KEY}",
            showDefaultValue = Visibility.NEVER,
            description = "Or TIDEWATER_STORE_ACCESS_KEY in the environment.")
    private String accessKey;

    @Option(
            names = "--secret-key",
            paramLabel = "KEY",
            required = true,
            defaultValue = "${env:TIDEWATER_STORE_SECRET_KEY}",
            showDefaultValue = Visibility.NEVER,
            description = "Or TIDEWATER_STORE_SECRET_KEY in the environment, which other users cannot see.")
    private String secretKey;

    @Option(names = "--faults", paramLabel = "JSON", defaultValue = "{}", description = "Faults to begin with.")
    private String faults;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Faults initial = Faults.parse(faults);
        StoreServer server = StoreServer.start(new StoreServer.Options(
                LocalPaths.createPrivate(directory), new InetSocketAddress(host, port), bucket, accessKey, secretKey));
        server.setFaults(initial);
        out().println("The store serves bucket " + bucket + " at " + server.url());
        return Foreground.serveUntilSignalled(server::close);
    }
}
