package io.tidewater.bench.history;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.bench.workload.Target;
import io.tidewater.client.TidewaterClient;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tidewater bench-history}, apart from the options that say where the cluster is. */
@Command(
        description = "Load years of hourly readings, or time lookups and scans of them. Every answer is checked.",
        sortOptions = false)
public abstract class HistoryCommand implements Callable<Integer> {
    private enum Step {
        LOAD,
        LOOKUPS,
        SCANS
    }

    /** One to warm up on, and one to measure. */
    private static final int MIN_DAYS = 62;

    @Spec
    private CommandSpec command;

    @Parameters(paramLabel = "STEP", arity = "1..*", description = "Any of load, lookups and scans, run in turn.")
    private List<Step> steps = List.of();

    @Option(names = "--table", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
    private String table = "history";

    @Option(
            names = "--meters",
            paramLabel = "N",
            description = "The same for every step. Default: ${DEFAULT-VALUE}, for a billion rows in 5 GB.")
    private int meters = 57_100;

    @Option(names = "--days", paramLabel = "N", description = "The same for every step. Default: ${DEFAULT-VALUE}.")
    private int days = 730;

    @Option(names = "--order", paramLabel = "ORDER", description = "Loads by time, the default, or by meter.")
    private Backfill.Order order = Backfill.Order.TIME;

    @Option(names = "--scan", paramLabel = "NAME", description = "Only this scan: by_feeder, by_hour or by_meter.")
    private @Nullable String onlyScan;

    @Option(
            names = "--copies",
            paramLabel = "DIR",
            description = "Copies of the table's data files. DuckDB alone then runs each scan too, in this process.")
    private @Nullable Path copies;

    /** Finds the cluster. */
    protected abstract Target target();

    @Override
    public Integer call() throws InterruptedException, SQLException {
        require(table.matches("[a-z][a-z0-9_]*"), "--table takes small letters, digits and underscores");
        require(meters > 0, "--meters must be positive");
        require(days > 0 && days <= 36_500, "--days must be from 1 to 36500");
        require(days >= MIN_DAYS || !steps.contains(Step.LOOKUPS), "lookups need --days of at least " + MIN_DAYS);
        List<HistoryTotals> scans = HistoryTotals.ALL.stream()
                .filter(scan -> onlyScan == null || scan.name().equals(onlyScan))
                .toList();
        require(!scans.isEmpty(), "There is no scan named " + onlyScan);
        PrintWriter out = command.commandLine().getOut();
        Consumer<String> log = line -> {
            out.println(line);
            out.flush();
        };
        Readings readings = new Readings(table, meters, days);
        ObjectNode result = JsonNodeFactory.instance.objectNode().put("rows", readings.rows());
        try (TidewaterClient client = target().newClient().build()) {
            for (Step step : steps) {
                switch (step) {
                    case LOAD -> new Backfill(client, readings, order, log).run(result);
                    case LOOKUPS -> new Lookups(client, readings).run(result, log);
                    case SCANS -> new HistoryScans(client, readings).run(scans, copies, result, log);
                }
            }
        } catch (Timings.WrongAnswer e) {
            log.accept("Wrong answer, if --meters and --days are those of a finished load: " + e.getMessage());
            return 1;
        }
        log.accept(result.toString());
        return 0;
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new ParameterException(command.commandLine(), otherwise);
        }
    }
}
