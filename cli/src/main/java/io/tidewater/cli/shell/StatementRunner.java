package io.tidewater.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.cli.api.Api;
import io.tidewater.cli.output.ResultTable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.net.http.HttpResponse;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Sends statements and prints their answers. CSV and JSON are the node's own, passed through. */
public final class StatementRunner {
    public enum Format {
        TABLE,
        CSV,
        JSON
    }

    private final Api api;
    private final ObjectNode options;
    private final PrintWriter out;
    private final PrintWriter err;
    private Format format;
    private Optional<String> lastCut = Optional.empty();

    /** {@code options} are the request's fields other than its SQL. */
    public StatementRunner(Api api, ObjectNode options, Format format, PrintWriter out, PrintWriter err) {
        this.api = api;
        this.options = options;
        this.format = format;
        this.out = out;
        this.err = err;
    }

    void setFormat(Format value) {
        format = value;
    }

    /** Empty unless the last statement was a query, and was shown whole as a table. */
    Optional<String> lastCut() {
        return lastCut;
    }

    public void run(String sql) throws IOException {
        lastCut = Optional.empty();
        long startNanos = System.nanoTime();
        ObjectNode request = options.deepCopy().put("sql", sql);
        if (format == Format.CSV) {
            request.put("format", "csv");
        }
        HttpResponse<InputStream> response = api.postForStream("/v1/sql", request);
        try (InputStream answer = response.body()) {
            if (format == Format.TABLE) {
                summarize(ResultTable.print(answer, out), startNanos);
            } else {
                new InputStreamReader(answer, UTF_8).transferTo(out);
                response.headers()
                        .firstValue("Tidewater-Behind")
                        .ifPresent(count -> err.println("Partitions that were read at an older position: " + count));
            }
        } catch (IOException e) {
            throw new IOException("The answer broke off, so what was printed is not the whole result", e);
        } finally {
            out.flush();
        }
    }

    private void summarize(JsonNode answer, long startNanos) {
        long rows = answer.path("rows").asLong();
        String count = rows + (rows == 1 ? " row" : " rows");
        String time = " (" + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) + " ms)";
        if (answer.has("token")) {
            out.println("%s %s, %s%s. Token: %s"
                    .formatted(
                            switch (answer.path("command").asText()) {
                                case "DELETE" -> "Deleted";
                                case "UPDATE" -> "Updated";
                                case "ERASE" -> "Erased";
                                default -> "Wrote";
                            },
                            count,
                            answer.path("level").asText(),
                            time,
                            answer.path("token").asText()));
        } else {
            lastCut = Optional.ofNullable(answer.path("cut").textValue());
            err.println((answer.path("columns").isEmpty() ? "Done" : count) + time);
        }
        for (JsonNode laggard : answer.path("behind")) {
            err.println("Partition %s of %s was read at an older position: %s"
                    .formatted(
                            laggard.path("partition"),
                            laggard.path("table").asText(),
                            laggard.path("reason").asText()));
        }
    }
}
