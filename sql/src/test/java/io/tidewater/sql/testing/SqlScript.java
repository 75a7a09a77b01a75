package io.tidewater.sql.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.TidewaterException;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SqlDialect;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Runs a file of {@code src/test/scripts}. Each line is a statement, and the lines under it that start with {@code >} are its answer.
 * The same file with today's answers is left in {@code target/scripts}, to be read and copied if they are meant to change.
 */
public final class SqlScript {
    private static final String ANSWER = "> ";

    private SqlScript() {}

    /** @param commands by a line's first word, what answers the rest of that line in place of the SQL service */
    public static void check(
            String file, SqlFixture fixture, SqlDialect dialect, Map<String, Function<String, List<String>>> commands)
            throws IOException {
        Path expected = Path.of("src/test/scripts", file);
        List<String> lines = new ArrayList<>();
        for (String line : Files.readAllLines(expected)) {
            if (line.isBlank() || line.startsWith("--")) {
                lines.add(line);
            } else if (!line.startsWith(ANSWER)) {
                lines.add(line);
                answer(line, fixture, dialect, commands).forEach(row -> lines.add(ANSWER + row));
            }
        }
        Path actual = Files.createDirectories(Path.of("target/scripts")).resolve(file);
        assertThat(Files.write(actual, lines)).hasSameTextualContentAs(expected);
    }

    private static List<String> answer(
            String line, SqlFixture fixture, SqlDialect dialect, Map<String, Function<String, List<String>>> commands) {
        String[] words = line.split(" ", 2);
        try {
            if (commands.containsKey(words[0])) {
                return commands.get(words[0]).apply(words[1]);
            }
            switch (words[0]) {
                case "CREATE" -> fixture.create(dialect.mark(line));
                case "INSERT" -> fixture.insert(dialect.mark(line));
                default -> {
                    return fixture.rows(dialect.mark(line), Access.ALL).stream()
                            .map(row -> row.stream().map(String::valueOf).collect(Collectors.joining(" | ")))
                            // A plan's SQL changes with every rule of the planner.
                            .filter(row -> !words[0].equals("EXPLAIN") || !row.contains("runs: "))
                            .toList();
                }
            }
            return List.of();
        } catch (TidewaterException e) {
            return List.of(
                    e.code() + ": " + e.problem().message().lines().findFirst().orElse(""));
        }
    }
}
