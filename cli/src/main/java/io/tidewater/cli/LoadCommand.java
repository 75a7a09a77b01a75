package io.tidewater.cli;

import io.tidewater.bench.workload.Target;
import io.tidewater.cli.load.Convention;
import io.tidewater.cli.load.LoadOptions;
import io.tidewater.cli.load.Loader;
import io.tidewater.cli.load.RepeatGuard;
import io.tidewater.cli.load.StoreLoader;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Level;
import io.tidewater.spi.objects.StoreAddress;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "load",
        description = "Loads CSV, JSON Lines or Parquet files, also gzipped. Running it again adds nothing twice.")
final class LoadCommand extends Subcommand {
    private static final int MAX_FOOTER_ROWS = 1_000;
    private static final Set<String> FOR_STORE = Set.of("--skip", "--cut-nanoseconds", "--level");
    private static final long DESCRIBE_MILLIS = 30_000;

    /** Refuses any other kind of address. */
    static final class Sources implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            return StoreAddress.looksLike(text)
                    ? text
                    : Tidewater.localPath(text).toString();
        }
    }

    @Parameters(index = "0", paramLabel = "TABLE")
    private String table;

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "FILE",
            description =
                    "Named .parquet, .json, .jsonl or .ndjson; any other is CSV. Or s3:// addresses of Parquet files, which the nodes read.",
            converter = Sources.class)
    private List<String> sources;

    @Option(names = "--create", description = "Makes the table from the first file, if it does not exist.")
    private boolean create;

    @Option(
            names = "--level",
            paramLabel = "L",
            description = "replicated (default) or durable. Accepted rows are waited for, too.")
    private Level level = Level.REPLICATED;

    @Option(
            names = "--dates",
            paramLabel = "day-first|month-first",
            description = "How to read 01/02/2007, if the file does not show it.")
    private @Nullable String dates;

    @Option(
            names = "--decimal",
            paramLabel = "point|comma",
            description = "How to read 1,234 and 1.234, if the file does not show it.")
    private @Nullable String decimal;

    @Option(
            names = "--delimiter",
            paramLabel = "C",
            description = "Default: the comma, semicolon, tab or bar that fits.")
    private @Nullable Character delimiter;

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "For CSV that is not UTF-8 and has no byte order mark.")
    private @Nullable Charset encoding;

    @Option(
            names = "--header-line",
            paramLabel = "N",
            description = "Where a CSV file's header is, if it does not show. Lines above it are left out.")
    private long headerLine;

    @Option(
            names = "--footer-rows",
            paramLabel = "N",
            description = "How many of each CSV file's last rows, such as totals, to leave out.")
    private @Nullable Integer footerRows;

    @Option(names = "--keep-totals", description = "Loads a CSV file's totals and subtotals like its other rows.")
    private boolean keepTotals;

    @Option(
            names = "--quotes",
            paramLabel = "enclosing|literal",
            description = "Whether quotes stand around a CSV file's fields, or are text like any other.")
    private @Nullable String quotes;

    @Option(
            names = "--empty-rows",
            paramLabel = "keep|skip",
            description = "Whether a CSV line without values is a row.")
    private @Nullable String emptyRows;

    @Option(names = "--offsets", description = "Reads the end of 2027-01-05 10:00-11:00 as an offset from UTC.")
    private boolean offsets;

    @Option(names = "--null", paramLabel = "TEXT", description = "A field that means null. May be repeated.")
    private List<String> nullTexts = new ArrayList<>();

    @Option(
            names = "--skip",
            paramLabel = "COLUMN",
            description = "A column of the files to leave out, or '' for those without a name. May be repeated.")
    private List<String> skippedColumns = new ArrayList<>();

    @Option(
            names = "--again",
            description =
                    "Adds a file whole where the load would stop because the table has rows of it, or has lost some.")
    private boolean again;

    @Option(names = "--allow-missing", description = "Goes on although the table lacks rows that were written.")
    private boolean allowMissing;

    @Option(
            names = "--cut-nanoseconds",
            description = "For s3://: cuts times to the microsecond, in place of refusing them.")
    private boolean cutsNanoseconds;

    @Spec
    private CommandSpec command;

    @Mixin
    private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
        if (sources.stream().anyMatch(StoreAddress::looksLike)) {
            loadFromStore();
            return 0;
        }
        List<Path> files = sources.stream().map(Path::of).toList();
        Set<Convention> given = new HashSet<>();
        choose("--dates", dates, Map.of("day-first", Convention.DAY_FIRST, "month-first", Convention.MONTH_FIRST))
                .ifPresent(given::add);
        choose("--decimal", decimal, Map.of("point", Convention.POINT, "comma", Convention.COMMA))
                .ifPresent(given::add);
        if (offsets) {
            given.add(Convention.OFFSETS);
        }
        if (headerLine < 0) {
            throw new IllegalArgumentException("--header-line counts from 1");
        }
        if (footerRows != null && (footerRows < 0 || footerRows > MAX_FOOTER_ROWS)) {
            throw new IllegalArgumentException("--footer-rows takes 0 to " + MAX_FOOTER_ROWS);
        }
        Boolean quotesEnclose = choose("--quotes", quotes, Map.of("enclosing", true, "literal", false))
                .orElse(null);
        Boolean keepsEmptyRows = choose("--empty-rows", emptyRows, Map.of("keep", true, "skip", false))
                .orElse(null);
        LoadOptions options = new LoadOptions(
                create,
                level,
                delimiter,
                encoding,
                headerLine,
                footerRows,
                quotesEnclose,
                keepsEmptyRows,
                given,
                nullTexts,
                skippedColumns,
                keepTotals);
        Target target = cluster.target();
        Loader.warmUp(files);
        try (TidewaterClient client = target.newClient().build()) {
            RepeatGuard guard = new RepeatGuard(client, cluster.api(DESCRIBE_MILLIS), options, again, allowMissing);
            new Loader(client, table, options, guard, out(), err()).load(files);
        }
        return 0;
    }

    private void loadFromStore() throws IOException {
        List<StoreAddress> addresses = sources.stream().map(StoreAddress::parse).toList();
        for (OptionSpec option : command.commandLine().getParseResult().matchedOptions()) {
            if (!FOR_STORE.contains(option.longestName())
                    && command.mixins().values().stream()
                            .noneMatch(mixin -> mixin.options().contains(option))) {
                throw new IllegalArgumentException(option.longestName() + " is only for local files");
            }
        }
        StoreLoader loader = new StoreLoader(
                cluster.api(StoreLoader.STATEMENT_MILLIS), table, skippedColumns, cutsNanoseconds, out(), err());
        for (StoreAddress address : addresses) {
            loader.load(address);
        }
    }

    private static <T> Optional<T> choose(String option, @Nullable String word, Map<String, T> choices) {
        if (word != null && !choices.containsKey(word)) {
            throw new IllegalArgumentException(
                    "%s takes %s".formatted(option, String.join(" or ", new TreeSet<>(choices.keySet()))));
        }
        return Optional.ofNullable(word).map(choices::get);
    }
}
