package io.tidewater.cli.load;

import io.tidewater.client.Producer;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.client.TokenSet;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.scan.engine.duck.EmbeddedDatabase;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.io.function.Uncheck;

/**
 * Loads files into one table. Each file is a producer, named after the file's name and content, and is cut into batches
 * by its own content alone. A second run therefore finds how many batches are written, checks that they are the
 * ones that it would have sent, and goes on from there.
 */
public final class Loader {
    private static final long PROGRESS_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int FILES_AT_ONCE = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    private static final long MAX_KEPT_BYTES = 1L << 30;

    /** A file with its producer's ID, and the one that it would have without its folders. */
    private record Ready(ValidatedFile checked, String plainId, String id) {}

    private record Sending(String plainId, List<String> summary, CompletableFuture<Token> result) {}

    private final Queue<Sending> sending = new ArrayDeque<>();
    private final TidewaterClient client;
    private final String tableName;
    private final LoadOptions options;
    private final PrintWriter out;
    private final PrintWriter progress;
    private final TokenSet loaded = new TokenSet();
    private long progressNanos = System.nanoTime();

    public Loader(
            TidewaterClient client, String tableName, LoadOptions options, PrintWriter out, PrintWriter progress) {
        this.client = client;
        this.tableName = tableName;
        this.options = options;
        this.out = out;
        this.progress = progress;
    }

    /** Starts what takes as long as connecting does. A failure comes again when a file is read. */
    public static void warmUp(List<Path> files) {
        if (files.stream().anyMatch(RecordReader::isParquet)) {
            var _ = inBackground(EmbeddedDatabase::shared);
        }
    }

    public void load(List<Path> files) throws IOException {
        for (Path file : files) {
            if (!Files.isRegularFile(file)) {
                throw new IOException(file + " is not a file");
            }
        }
        try {
            loadAll(files);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } catch (CompletionException e) {
            if (e.getCause() instanceof UncheckedIOException unchecked) {
                throw unchecked.getCause();
            }
            throw TidewaterException.from(e);
        }
        if (options.level() == Level.DURABLE) {
            Deadline.afterMillis(Long.MAX_VALUE)
                    .await(client.whenReached(Level.DURABLE.label(), List.of(loaded.token()), Duration.ofMinutes(10)));
            out.println("All rows are durable.");
        }
    }

    /** Files are checked and sent side by side, but none is sent before those ahead of it have passed. */
    private void loadAll(List<Path> files) {
        Optional<Table> existing = findTable();
        long keptBytes = Math.min(MAX_KEPT_BYTES, Runtime.getRuntime().maxMemory() / 4)
                / Math.min(files.size(), 2 * FILES_AT_ONCE + 1);
        try {
            Table table = existing.orElseGet(() -> createFrom(files, keptBytes));
            ValidatedFile.Checker checker = new ValidatedFile.Checker(table.schema(), options, keptBytes, this::report);
            files.stream()
                    .skip(existing.isPresent() ? 0 : 1)
                    .gather(Gatherers.mapConcurrent(FILES_AT_ONCE, file -> prepare(file, checker, List.of())))
                    .forEachOrdered(ready -> Uncheck.run(() -> startSending(ready, table)));
        } finally {
            while (!sending.isEmpty()) {
                finishOldest();
            }
        }
    }

    /** Also starts sending the first file. */
    private Table createFrom(List<Path> files, long keptBytes) {
        ValidatedFile.Checker checker = new ValidatedFile.Checker(null, options, keptBytes, this::report);
        List<Survey.Later> later = files.stream()
                .skip(1)
                .gather(Gatherers.mapConcurrent(FILES_AT_ONCE, checker::surveyLater))
                .toList();
        Ready first = prepare(files.getFirst(), checker, later);
        Table table = createTable(first.checked().findings());
        Uncheck.run(() -> startSending(first, table));
        return table;
    }

    private static Ready prepare(Path file, ValidatedFile.Checker checker, List<Survey.Later> later) {
        List<Object> version = Uncheck.get(() -> versionOf(file));
        List<String> folders = FolderRecords.foldersOf(file);
        CompletableFuture<String> plainId = inBackground(() -> producerId(file, List.of()));
        CompletableFuture<String> id = folders.isEmpty() ? plainId : inBackground(() -> producerId(file, folders));
        Ready ready = new Ready(checker.check(file, later), plainId.join(), id.join());
        FileSender.requireUnchanged(file, version.equals(Uncheck.get(() -> versionOf(file))));
        return ready;
    }

    private static List<Object> versionOf(Path file) throws IOException {
        return List.of(Files.size(file), Files.getLastModifiedTime(file));
    }

    private void startSending(Ready ready, Table table) throws IOException {
        // A second holder of a producer's ID would fence the first.
        while (sending.size() >= FILES_AT_ONCE
                || sending.stream()
                        .anyMatch(other -> other.plainId().equals(ready.plainId())
                                || other.result().isCompletedExceptionally())
                || (!sending.isEmpty() && sending.element().result().isDone())) {
            finishOldest();
        }
        ValidatedFile checked = ready.checked();
        Producer producer = producerOf(ready, table);
        FileSender sender = new FileSender(checked, table, producer, options);
        try {
            sender.skipWhatIsWritten();
        } catch (IOException | RuntimeException e) {
            producer.close();
            throw e;
        }
        sending.add(new Sending(ready.plainId(), summaryOf(checked, sender.skippedRows()), inBackground(() -> {
            try (producer) {
                return sender.send(this::report);
            }
        })));
    }

    private void finishOldest() {
        Sending oldest = sending.remove();
        loaded.add(oldest.result().join());
        oldest.summary().forEach(out::println);
    }

    private static List<String> summaryOf(ValidatedFile checked, long skipped) {
        String count = "loaded %,d rows".formatted(checked.findings().rowCount() - skipped)
                + (skipped == 0 ? "" : "; an earlier run had loaded %,d".formatted(skipped));
        return Stream.concat(Stream.of(count), checked.notes().stream())
                .map(line -> checked.path() + ": " + line)
                .toList();
    }

    /** Files that differ only in their {@code column=value} folders hold different rows. Releases before 0.3.0 ignored those. */
    private static Producer producerOf(Ready ready, Table table) throws IOException {
        Producer plain = table.producer(ready.plainId());
        if (ready.id().equals(ready.plainId())
                || (plain.nextSequence() > 0 && !ready.checked().hasFolderColumns())) {
            return plain;
        }
        try (plain) {
            if (plain.nextSequence() > 0) {
                throw new IOException(
                        "%s was loaded before without the values of its folders; to load it a second time, rename it"
                                .formatted(ready.checked().path()));
            }
        }
        return table.producer(ready.id());
    }

    private static <T> CompletableFuture<T> inBackground(IOSupplier<T> work) {
        return CompletableFuture.supplyAsync(
                work.asSupplier(), Thread.ofPlatform().daemon()::start);
    }

    private Optional<Table> findTable() {
        try {
            return Optional.of(client.table(tableName));
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            if (!options.create()) {
                throw new TidewaterException(e.code(), e.getMessage() + ". Add --create to make it from the file", e);
            }
            return Optional.empty();
        }
    }

    private Table createTable(Survey.Findings findings) {
        String statement = findings.readings().stream()
                .map(reading -> Identifiers.quote(reading.name()) + " " + reading.type())
                .collect(Collectors.joining(", ", "CREATE TABLE " + Identifiers.quote(tableName) + " (", ")"));
        client.query(statement).close();
        out.println(statement);
        return client.table(tableName);
    }

    private synchronized void report(String line) {
        if (System.nanoTime() - progressNanos >= PROGRESS_NANOS) {
            progressNanos = System.nanoTime();
            progress.println(line);
        }
    }

    static String producerId(Path file, List<String> folders) throws IOException {
        MessageDigest digest = DigestUtils.getSha256Digest();
        folders.forEach(folder -> DigestUtils.updateDigest(digest, folder + "/"));
        DigestUtils.updateDigest(digest, file.getFileName().toString().replaceFirst("(?i)\\.gz$", "") + "/");
        try (InputStream content = RecordReader.bytesOf(file)) {
            return "load-1-" + HexFormat.of().formatHex(DigestUtils.digest(digest, content), 0, 16);
        }
    }
}
