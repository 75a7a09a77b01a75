package io.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.cli.api.Api;
import io.tidewater.cli.api.ApiException;
import io.tidewater.cli.api.Http;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.schema.Identifiers;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "follow",
        description = {
            "Print a table's rows as they come, each once.",
            "Each line is a JSON object with 'columns', 'rows' and the 'cut' from which to resume."
        })
final class FollowCommand extends Subcommand {
    private static final long TIMEOUT_MILLIS = 60_000;
    private static final long RETRY_MILLIS = 250;

    @Parameters(paramLabel = "TABLE", description = "The table's name.")
    private String table;

    @Option(names = "--since", paramLabel = "TOKEN", description = "Start after this cut. Default: at the first row")
    private @Nullable String since;

    @Option(names = "--changes", description = "Also print the rows that have gone. A last column, _sign, is 1 or -1.")
    private boolean changes;

    @Option(
            names = "--level",
            paramLabel = "L",
            defaultValue = "replicated",
            description = "replicated (default) or durable.")
    private String level;

    @Option(names = "--lines", paramLabel = "N", description = "Stop after this many lines.")
    private long lines = Long.MAX_VALUE;

    @Mixin
    private RemovedRowOptions removed;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Api api = cluster.api(TIMEOUT_MILLIS);
        // A row goes before its replacement comes, so changes can be applied in order.
        String select = changes
                ? "SELECT *, _sign FROM %s ORDER BY _sign, _partition, _position"
                : "SELECT * FROM %s ORDER BY _partition, _position";
        ObjectNode request = Api.object()
                .put("sql", select.formatted(Identifiers.quote(table)))
                .put("follow", level)
                .put("since", since);
        if (changes) {
            request.put("changes", true);
        }
        removed.addTo(request);
        for (long left = lines; left > 0; ) {
            // A line is printed only once it is whole, and may hold more rows than memory does.
            try (FileChannel answer =
                    FileChannel.open(Files.createTempFile("tidewater-", ".json"), READ, WRITE, DELETE_ON_CLOSE)) {
                try (InputStream body = ask(api, request)) {
                    body.transferTo(Channels.newOutputStream(answer));
                }
                if (advance(request, fromStart(answer))) {
                    printAsLine(fromStart(answer));
                    left--;
                }
            }
        }
        return 0;
    }

    /** Retention that overtakes a read asks for another, as a failover does. */
    private static InputStream ask(Api api, ObjectNode request) throws IOException, InterruptedException {
        Deadline patience = Deadline.afterMillis(TIMEOUT_MILLIS);
        while (true) {
            try {
                return api.postForStream("/v1/sql", request).body();
            } catch (ApiException e) {
                if (!e.code().equals(ErrorCode.UNAVAILABLE.name()) || patience.hasPassed()) {
                    throw e;
                }
                Thread.sleep(RETRY_MILLIS);
            }
        }
    }

    /** Makes the request go on from the answer's cut, and says whether the answer has rows. */
    private static boolean advance(ObjectNode request, Reader answer) throws IOException {
        boolean hasRows = false;
        try (JsonParser json = Http.JSON.createParser(answer)) {
            json.nextToken();
            while (json.nextToken() == JsonToken.FIELD_NAME) {
                String name = json.currentName();
                json.nextToken();
                if (name.equals("cut")) {
                    request.put("since", json.getText());
                }
                while (name.equals("rows") && json.nextToken() == JsonToken.START_ARRAY) {
                    hasRows = true;
                    json.skipChildren();
                }
                json.skipChildren();
            }
        }
        return hasRows;
    }

    /** The node's own text, so that every value keeps its spelling. JSON has no line break within a value. */
    private void printAsLine(Reader answer) throws IOException {
        char[] part = new char[1 << 16];
        for (int count = answer.read(part); count >= 0; count = answer.read(part)) {
            out().print(new String(part, 0, count).replace("\n", ""));
        }
        out().println();
    }

    private static Reader fromStart(FileChannel file) throws IOException {
        return new InputStreamReader(CloseShieldInputStream.wrap(Channels.newInputStream(file.position(0))), UTF_8);
    }
}
