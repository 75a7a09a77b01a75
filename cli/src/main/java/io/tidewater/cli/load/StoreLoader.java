package io.tidewater.cli.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.cli.api.Api;
import io.tidewater.cli.api.ApiException;
import io.tidewater.cli.api.UnreachableException;
import io.tidewater.core.Deadline;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.spi.objects.StoreAddress;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** Has the nodes import Parquet files from the store, by statements that each do a part and are safe to repeat. */
public final class StoreLoader {
    /** One statement may have to read a file of many gigabytes. */
    public static final long STATEMENT_MILLIS = 3_600_000;

    private static final Set<String> PASSING = Set.of("OVERLOADED", "UNAVAILABLE", "TIMEOUT");
    private static final int MAX_FAILURES_IN_A_ROW = 10;
    private static final long PAUSE_MILLIS = 1_000;

    private final Api api;
    private final String table;
    private final String options;
    private final PrintWriter out;
    private final PrintWriter err;

    public StoreLoader(
            Api api, String table, List<String> skipped, boolean cutsNanoseconds, PrintWriter out, PrintWriter err) {
        this.api = api;
        this.table = table;
        this.out = out;
        this.err = err;
        options = "INCREMENTAL, PARTIAL"
                + (cutsNanoseconds ? ", CUT_NANOSECONDS" : "")
                + skipped.stream().map(name -> ", SKIP " + literal(name)).collect(Collectors.joining());
    }

    public void load(StoreAddress address) throws IOException {
        ObjectNode request = Api.object()
                .put(
                        "sql",
                        "COPY %s FROM %s (%s)"
                                .formatted(Identifiers.quote(table), literal(address.toString()), options));
        var _ = api.choose();
        long beganMillis = Deadline.nowMillis();
        long rows = 0;
        long files = 0;
        long bytes = 0;
        while (true) {
            JsonNode done = send(request);
            rows += done.path("rows").asLong();
            files += done.path("files").asLong();
            bytes += done.path("bytes").asLong();
            double seconds = Math.max(1, Deadline.nowMillis() - beganMillis) / 1_000.0;
            long filesLeft = done.path("files_left").asLong();
            if (filesLeft == 0) {
                long earlier =
                        done.path("files_skipped").asLong() + done.path("files").asLong() - files;
                out.println(String.format(
                        Locale.ROOT,
                        "Loaded %,d rows from %,d files into %s in %.1f s, durable%s. Token: %s",
                        rows,
                        files,
                        table,
                        seconds,
                        earlier > 0
                                ? String.format(Locale.ROOT, ". The table had %,d more files already", earlier)
                                : "",
                        done.path("token").asText()));
                return;
            }
            long bytesLeft = done.path("bytes_left").asLong();
            err.println(String.format(
                    Locale.ROOT,
                    "%d%%: %,d rows from %,d of %,d files, about %,.0f s left",
                    100 * bytes / Math.max(1, bytes + bytesLeft),
                    rows,
                    files,
                    files + filesLeft,
                    seconds * bytesLeft / Math.max(1, bytes)));
            err.flush();
        }
    }

    private JsonNode send(ObjectNode request) throws IOException {
        for (int failures = 1; ; failures++) {
            try {
                return byName(api.post("/v1/sql", request));
            } catch (ApiException | UnreachableException | IOException e) {
                if (failures == MAX_FAILURES_IN_A_ROW
                        || (e instanceof ApiException refusal && !PASSING.contains(refusal.code()))) {
                    throw e;
                }
                err.println("Trying again after: " + e.getMessage());
                err.flush();
                Threads.backOff(PAUSE_MILLIS * failures);
            }
        }
    }

    private static JsonNode byName(JsonNode result) {
        ObjectNode row = Api.object();
        for (int index = 0; index < result.path("columns").size(); index++) {
            row.set(
                    result.path("columns").path(index).path("name").asText(),
                    result.path("rows").path(0).path(index));
        }
        return row;
    }

    private static String literal(String text) {
        return "'" + text.replace("'", "''") + "'";
    }
}
