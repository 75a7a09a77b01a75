package io.tidewater.cli.shell;

import io.tidewater.cli.api.ApiException;
import io.tidewater.cli.api.UnreachableException;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.Parser;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/** A prompt with line editing and history. Ctrl-C cancels a statement, and an error does not end the shell. */
public final class SqlShell {
    private static final String HELP = """
            \\d        list the tables
            \\table    print results as tables; also \\csv and \\json
            \\cut      print the last query's cut, to read it again with --at
            \\q        leave (or Ctrl-D)""";
    private static final String TABLES =
            "SELECT table_name, count(*) AS partitions FROM system.partitions GROUP BY 1 ORDER BY 1";

    private final StatementRunner runner;
    private final PrintWriter out;
    private final PrintWriter err;
    private final Consumer<Exception> onFailure;

    public SqlShell(StatementRunner runner, PrintWriter out, PrintWriter err, Consumer<Exception> onFailure) {
        this.onFailure = onFailure;
        this.runner = runner;
        this.out = out;
        this.err = err;
    }

    @SuppressWarnings("SystemConsoleNull") // JDK 25 again gives null when there is no terminal.
    public static boolean isInteractive() {
        Console console = System.console();
        return console != null && console.isTerminal();
    }

    public void run() throws IOException {
        try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
            Thread shell = Thread.currentThread();
            terminal.handle(Terminal.Signal.INT, _ -> shell.interrupt());
            LineReader reader = LineReaderBuilder.builder()
                    .terminal(terminal)
                    .parser(SqlShell::requireWhole)
                    .variable(LineReader.HISTORY_FILE, Path.of(System.getProperty("user.home"), ".tidewater_history"))
                    .variable(LineReader.SECONDARY_PROMPT_PATTERN, "       ... ")
                    // Otherwise '!' and backslashes in SQL would be taken for shell syntax.
                    .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
                    .build();
            boolean open = true;
            while (open) {
                open = readAndRun(reader);
            }
        }
    }

    private boolean readAndRun(LineReader reader) {
        try {
            String line = reader.readLine("tidewater> ").strip();
            switch (line) {
                case "\\q", "exit", "quit" -> {
                    return false;
                }
                case "\\d" -> runner.run(TABLES);
                case "\\table" -> runner.setFormat(StatementRunner.Format.TABLE);
                case "\\csv" -> runner.setFormat(StatementRunner.Format.CSV);
                case "\\json" -> runner.setFormat(StatementRunner.Format.JSON);
                case "\\cut" ->
                    runner.lastCut()
                            .ifPresentOrElse(
                                    out::println,
                                    () -> err.println("The last statement left no cut. A query does, after \\table."));
                default -> runText(line);
            }
        } catch (EndOfFileException _) {
            return false;
        } catch (UserInterruptException _) {
            err.println("Type \\q or Ctrl-D to leave.");
        } catch (IOException | ApiException | UnreachableException e) {
            if (Thread.interrupted()) {
                err.println("Cancelled. A write that was already sent may still be applied.");
            } else {
                onFailure.accept(e);
            }
        }
        return true;
    }

    private void runText(String text) throws IOException {
        if (isCommand(text)) {
            out.println(HELP);
            return;
        }
        for (String statement : Script.split(text).all()) {
            runner.run(statement);
        }
    }

    private static boolean isCommand(String text) {
        return text.strip().matches("\\\\.*|exit|quit|help");
    }

    private static ParsedLine requireWhole(String text, int cursor, Parser.ParseContext context) {
        if (context == Parser.ParseContext.ACCEPT_LINE
                && !isCommand(text)
                && !Script.split(text).rest().isEmpty()) {
            throw new EOFError(-1, -1, "The statement has no semicolon yet");
        }
        return new DefaultParser().escapeChars(null).parse(text, cursor, context);
    }
}
