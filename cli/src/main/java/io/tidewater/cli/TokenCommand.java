package io.tidewater.cli;

import io.tidewater.cli.api.Api;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "token",
        description = "Bring a token from an old release up to date.",
        subcommands = TokenCommand.Adopt.class)
final class TokenCommand {
    private static final long TIMEOUT_MILLIS = 60_000;

    private TokenCommand() {}

    @Command(
            name = "adopt",
            description = {
                "Print a token from release 0.4.0 or earlier with this cluster's history, so that it can be used again.",
                "Such a token does not say which cluster it is from. Adopt only those that came from this one."
            })
    static final class Adopt extends Subcommand {
        @Parameters(paramLabel = "TOKEN", description = "A saved token or cut.")
        private String token;

        @Option(
                names = "--surviving-rows",
                description = "If nothing can tell whether a restore has lost rows of it, take those that are here.")
        private boolean survivingRows;

        @Mixin
        private ClusterOptions cluster;

        @Override
        public Integer call() throws IOException {
            var request = Api.object().put("token", token).put("surviving_rows", survivingRows);
            out().println(cluster.api(TIMEOUT_MILLIS)
                    .post("/v1/tokens/adopt", request)
                    .path("token")
                    .asText());
            return 0;
        }
    }
}
