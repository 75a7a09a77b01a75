package io.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.cli.api.ApiException;
import io.tidewater.cli.api.Http;
import io.tidewater.cli.api.UnreachableException;
import io.tidewater.cli.local.LaunchException;
import io.tidewater.cli.output.StrictOutput;
import io.tidewater.cli.output.TextTable;
import io.tidewater.core.Build;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.node.LocalPaths;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code tidewater} command. */
@Command(
        name = "tidewater",
        version = "tidewater " + Build.RELEASE,
        description = "A streaming lakehouse in which every stage says how far it has caught up.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        synopsisSubcommandLabel = "COMMAND",
        usageHelpWidth = 100,
        sortOptions = false,
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {"0:Done", "1:It failed", "2:A wrong argument or setting", "3:No cluster answers"})
public final class Tidewater {
    static final int UNREACHABLE = 3;

    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            UpCommand.class,
            DownCommand.class,
            StatusCommand.class,
            SqlCommand.class,
            LoadCommand.class,
            FollowCommand.class,
            DefinitionsCommand.class,
            WatermarksCommand.class,
            WaitCommand.class,
            TokenCommand.class,
            Bench.class,
            BenchHistory.class,
            BenchReads.class,
            Check.class,
            ClusterCommand.class,
            KeyCommand.class,
            BackupCommand.class,
            BackupCommand.Restore.class,
            NodeCommand.class,
            AotCacheCommand.class,
            StoreCommand.class,
            CommandLine.HelpCommand.class);

    private Tidewater() {}

    public static void main(String[] arguments) {
        Locale.setDefault(Locale.ROOT);
        if (arguments.length > 0 && List.of("node", "store", "check").contains(arguments[0])) {
            SpareCarriers.start();
        }
        PrintWriter out = StrictOutput.to(new FileOutputStream(FileDescriptor.out));
        int exitCode = run(out, new PrintWriter(System.err, true, UTF_8), arguments);
        Http.closeClients();
        System.exit(exitCode);
    }

    /** Returns the exit code. */
    public static int run(PrintWriter out, PrintWriter err, String... arguments) {
        CommandLine command = parserFor(arguments)
                .registerConverter(Path.class, Tidewater::localPath)
                .setOut(out)
                .setErr(err)
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler((mistake, _) -> explain(mistake))
                .setExecutionExceptionHandler((failure, _, _) -> report(failure, err));
        try {
            if (arguments.length == 0) {
                command.usage(err);
                return ExitCode.USAGE;
            }
            // The JVM puts this character for each byte that it cannot decode.
            if (Stream.of(arguments).anyMatch(argument -> argument.contains("\uFFFD"))) {
                err.println(
                        "Error: An argument has U+FFFD, or is not in the locale's encoding. SQL can also come on standard input");
                return ExitCode.USAGE;
            }
            int exitCode = command.execute(arguments);
            out.flush();
            return exitCode;
        } catch (StrictOutput.Failure e) {
            return report(e, err);
        } finally {
            err.flush();
        }
    }

    /** How the user runs this program, for commands that can be pasted. */
    static String commandName() {
        return System.getProperty("tidewater.command", "tidewater");
    }

    /** Prints a foreseen failure as one message and a bug with its stack, and returns the exit code. */
    static int report(Exception failure, PrintWriter err) {
        StringWriter text = new StringWriter();
        switch (failure) {
            case StrictOutput.Failure _,
                    ApiException _,
                    LaunchException _,
                    UnreachableException _,
                    IllegalArgumentException _ -> text.write("Error: " + failure.getMessage());
            case TidewaterException known -> text.write("Error: " + known.code() + ": " + known.getMessage());
            case IOException _, UncheckedIOException _ ->
                text.write("Error: " + (failure.getClass() == IOException.class ? failure.getMessage() : failure));
            default -> failure.printStackTrace(new PrintWriter(text));
        }
        text.toString()
                .lines()
                .map(line -> TextTable.harmless(line.replace("\t", "    ")))
                .forEach(err::println);
        return switch (failure) {
            case IllegalArgumentException _ -> ExitCode.USAGE;
            case UnreachableException _ -> UNREACHABLE;
            default -> ExitCode.SOFTWARE;
        };
    }

    /** Reading every command's options would take a third of a short command's time. */
    private static CommandLine parserFor(String... arguments) {
        List<Class<?>> named = COMMANDS.stream()
                .filter(command -> command != CommandLine.HelpCommand.class
                        && arguments.length > 0
                        && command.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        CommandLine parser = new CommandLine(new Tidewater());
        (named.isEmpty() ? COMMANDS : named).forEach(parser::addSubcommand);
        return parser;
    }

    static Path localPath(String text) {
        try {
            return LocalPaths.parse(text);
        } catch (IllegalArgumentException e) {
            throw new CommandLine.TypeConversionException(e.getMessage());
        }
    }

    private static int explain(ParameterException mistake) {
        PrintWriter err = mistake.getCommandLine().getErr();
        err.println("Error: " + mistake.getMessage());
        UnmatchedArgumentException.printSuggestions(mistake, err);
        err.printf(
                "See '%s --help'.%n", mistake.getCommandLine().getCommandSpec().qualifiedName());
        return ExitCode.USAGE;
    }
}
