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
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.scan.engine.duck.EmbeddedDatabase;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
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

    private sealed interface Prepared {
        FileIdentity identity();
    }

    private record Passed(FileIdentity identity, ValidatedFile checked) implements Prepared {}

    /** It is refused, unless earlier runs have loaded all of it. */
    private record LacksValue(FileIdentity identity, Throwable missing, IOException refusal) implements Prepared {}

    private record Sent(Token token, List<String> summary) {}

    private record Sending(FileIdentity identity, int partition, CompletableFuture<Sent> result) {}

    private final Queue<Sending> sending = new ArrayDeque<>();
    private final TidewaterClient client;
    private final String tableName;
    private final LoadOptions options;
    private final RepeatGuard guard;
    private final PrintWriter out;
    private final PrintWriter progress;
    private final TokenSet loaded = new TokenSet();
    private long progressNanos = System.nanoTime();

    public Loader(
            TidewaterClient client,
            String tableName,
            LoadOptions options,
            RepeatGuard guard,
            PrintWriter out,
            PrintWriter progress) {
        this.client = client;
        this.tableName = tableName;
        this.options = options;
        this.guard = guard;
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
        } catch (UncheckedIOException | CompletionException | TidewaterException e) {
            Stream.of(e.getSuppressed()).forEach(this::reportOtherFailure);
            if (causeOf(e) instanceof IOException known) {
                throw known;
            }
            throw TidewaterException.from(e);
        }
        if (options.level() == Level.DURABLE) {
            Deadline.afterMillis(Long.MAX_VALUE)
                    .await(client.whenReached(Level.DURABLE.label(), List.of(loaded.token()), Duration.ofMinutes(10)));
            out.println("All rows are durable.");
        }
    }

    private void reportOtherFailure(Throwable failure) {
        progress.println("Error: " + causeOf(failure).getMessage());
        Stream.of(failure.getSuppressed()).forEach(this::reportOtherFailure);
    }

    private static Throwable causeOf(Throwable failure) {
        return failure instanceof UncheckedIOException || failure instanceof CompletionException
                ? causeOf(Objects.requireNonNull(failure.getCause()))
                : failure;
    }

    /**
     * Files are checked and sent side by side, but none is sent before those ahead of it have passed. Those of one partition are
     * sent in their order, which decides between rows of one key.
     */
    private void loadAll(List<Path> files) throws IOException {
        Optional<Table> existing = findTable();
        long keptBytes = Math.min(MAX_KEPT_BYTES, Runtime.getRuntime().maxMemory() / 4)
                / Math.min(files.size(), 2 * FILES_AT_ONCE + 1);
        try (Closeable _ = this::finishAll) {
            if (existing.isPresent()) {
                loadInto(existing.get(), files.stream().map(FileVersion::of), keptBytes);
            } else {
                createAndLoad(files.stream().map(FileVersion::of).toList(), keptBytes);
            }
        }
    }

    private void loadInto(Table table, Stream<FileVersion> files, long keptBytes) {
        ValidatedFile.Checker checker = new ValidatedFile.Checker(table.schema(), options, keptBytes, this::report);
        files.gather(Gatherers.mapConcurrent(FILES_AT_ONCE, file -> prepare(file, checker, List.of())))
                .forEachOrdered(prepared -> Uncheck.run(() -> startSending(prepared, table)));
    }

    private void createAndLoad(List<FileVersion> files, long keptBytes) throws IOException {
        ValidatedFile.Checker checker = new ValidatedFile.Checker(null, options, keptBytes, this::report);
        List<LaterColumn> later = files.stream()
                .skip(1)
                .map(FileVersion::path)
                .gather(Gatherers.mapConcurrent(FILES_AT_ONCE, checker::surveyLater))
                .flatMap(List::stream)
                .distinct()
                .toList();
        loadInto(
                createFrom((Passed) prepare(files.getFirst(), checker, later)),
                files.stream().skip(1),
                keptBytes);
    }

    /** Also starts sending the file. */
    private Table createFrom(Passed first) throws IOException {
        Survey.Findings findings = first.checked().findings();
        Table table = createTable(findings);
        if (!first.checked().dryRun().covers(findings.conversion(table.schema(), options))) {
            throw new IOException("The new table was altered at once. Nothing was added; run the load again");
        }
        startSending(first, table);
        return table;
    }

    private static Prepared prepare(FileVersion version, ValidatedFile.Checker checker, List<LaterColumn> later) {
        Path file = version.path();
        List<String> folders = FolderRecords.foldersOf(file);
        CompletableFuture<String> plainId = inBackground(() -> FileIdentity.producerId(file, List.of()));
        CompletableFuture<String> id =
                folders.isEmpty() ? plainId : inBackground(() -> FileIdentity.producerId(file, folders));
        CompletableFuture<String> marker = inBackground(() -> FileIdentity.contentMarkerOf(file, folders));
        Supplier<FileIdentity> identity = () -> new FileIdentity(version, plainId.join(), id.join(), marker.join());
        try {
            ValidatedFile checked = checker.check(version, later);
            return new Passed(identity.get(), checked);
        } catch (UncheckedIOException e) {
            Throwable missing = Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                    .filter(MissingValueException.class::isInstance)
                    .findFirst()
                    .orElseThrow(() -> e);
            return new LacksValue(identity.get(), missing, Objects.requireNonNull(e.getCause()));
        }
    }

    private void startSending(Prepared prepared, Table table) throws IOException {
        // A second holder of a producer's ID would fence the first.
        FileIdentity file = prepared.identity();
        finishThrough(other -> other.identity().plainId().equals(file.plainId())
                || other.identity().contentMarker().equals(file.contentMarker())
                || other.identity().nameMarker().equals(file.nameMarker()));
        sending.add(
                switch (prepared) {
                    case Passed passed -> send(passed, table);
                    case LacksValue lacking -> recognise(lacking, table);
                });
    }

    private Sending send(Passed passed, Table table) throws IOException {
        return send(
                passed, table, producerOf(passed.identity(), passed.checked().hasFolderColumns(), table));
    }

    private Sending send(Passed passed, Table table, Producer producer) throws IOException {
        ValidatedFile checked = passed.checked();
        FileSender sender = new FileSender(checked, table, producer, options);
        List<String> notes = new ArrayList<>(checked.notes());
        List<Turn> turns;
        try {
            finishThrough(other -> other.partition() == producer.partition());
            sender.skipWhatIsWritten();
            Optional<String> leftOut =
                    producer.nextSequence() == 0 && checked.findings().rowCount() > 0
                            ? guard.findReasonToLeaveOut(checked.path(), passed.identity(), table)
                            : Optional.empty();
            if (leftOut.isPresent()) {
                Sent sent = new Sent(
                        FileSender.flush(checked.path(), table, producer),
                        List.of(checked.path() + ": " + leftOut.get()));
                sender.abandon();
                producer.close();
                RepeatGuard.mark(passed.identity(), table);
                return new Sending(passed.identity(), producer.partition(), CompletableFuture.completedFuture(sent));
            }
            Optional<RepeatGuard.Loss> loss = guard.findLoss(checked, sender.earlier(), table);
            if (loss.isPresent() && loss.get().isProved() && guard.loadsAgain()) {
                sender.abandon();
                producer.close();
                return send(passed, table, table.producer(FileIdentity.successorOf(producer.id())));
            }
            if (loss.isPresent()) {
                notes.add(guard.requireAllowed(checked.path(), loss.get()));
            }
            turns = guard.admit(
                    checked, passed.identity(), producer, sender.earlier().rows(), table, this::report);
        } catch (IOException | RuntimeException e) {
            sender.abandon();
            producer.close();
            throw e;
        }
        return new Sending(passed.identity(), producer.partition(), inBackground(() -> {
            try (producer) {
                Token token = sender.send(this::report);
                turns.forEach(Turn::end);
                guard.requireVisible(checked, sender, table, producer).ifPresent(notes::add);
                long rowCount = checked.findings().rowCount();
                return new Sent(
                        token,
                        summaryOf(checked.version(), rowCount, sender.earlier().rows(), notes));
            } finally {
                turns.forEach(Turn::abandon);
            }
        }));
    }

    private Sending recognise(LacksValue lacking, Table table) throws IOException {
        FileVersion version = lacking.identity().version();
        Path file = version.path();
        try (Producer producer = producerOf(lacking.identity(), false, table)) {
            LostColumns.Progress done = Stream.of(false, RecordReader.isParquet(file))
                    .distinct()
                    .flatMap(isAllText -> LostColumns.progressOf(file, options, table, producer, isAllText))
                    .findFirst()
                    .orElseThrow(lacking::refusal);
            if (done.writtenRows() < done.rowCount()) {
                throw new IOException(String.format(
                        Locale.ROOT,
                        "%s: %s. An earlier run loaded %,d of its %,d rows; to add the rest, give the column its old name again",
                        file,
                        lacking.missing().getMessage(),
                        done.writtenRows(),
                        done.rowCount()));
            }
            Optional<RepeatGuard.Loss> loss = guard.findLoss(table);
            List<String> notes = loss.isEmpty() ? List.of() : List.of(guard.requireAllowed(file, loss.get()));
            RepeatGuard.mark(lacking.identity(), table);
            Sent sent = new Sent(
                    FileSender.flush(file, table, producer),
                    summaryOf(version, done.rowCount(), done.rowCount(), notes));
            return new Sending(lacking.identity(), producer.partition(), CompletableFuture.completedFuture(sent));
        }
    }

    /** Waits for the files that are in the way, and reports those that have ended. */
    private void finishThrough(Predicate<Sending> isInTheWay) {
        while (sending.size() >= FILES_AT_ONCE
                || sending.stream()
                        .anyMatch(isInTheWay.or(other -> other.result().isCompletedExceptionally()))
                || (!sending.isEmpty() && sending.element().result().isDone())) {
            finishOldest();
        }
    }

    /** A file that fails does not cut off the others that are under way. */
    private void finishAll() throws IOException {
        if (!sending.isEmpty()) {
            try (Closeable _ = this::finishAll) {
                finishOldest();
            }
        }
    }

    private void finishOldest() {
        Sent oldest = sending.remove().result().join();
        loaded.add(oldest.token());
        oldest.summary().forEach(out::println);
    }

    private static List<String> summaryOf(FileVersion version, long rowCount, long skipped, List<String> notes) {
        List<String> lines = new ArrayList<>(notes);
        lines.addFirst(String.format(Locale.ROOT, "loaded %,d rows", rowCount - skipped)
                + (skipped == 0 ? "" : String.format(Locale.ROOT, "; an earlier run had loaded %,d", skipped)));
        if (!version.isCurrent()) {
            lines.add("it has changed since those rows were read, so another run will take it for another file");
        }
        return lines.stream().map(line -> version.path() + ": " + line).toList();
    }

    /** Files that differ only in their {@code column=value} folders hold different rows. Releases before 0.3.0 ignored those. */
    private static Producer producerOf(FileIdentity file, boolean hasFolderColumns, Table table) throws IOException {
        Producer plain = latestProducer(file.plainId(), table);
        if (file.id().equals(file.plainId()) || (plain.nextSequence() > 0 && !hasFolderColumns)) {
            return plain;
        }
        try (plain) {
            if (plain.nextSequence() > 0) {
                throw new IOException(
                        "%s was loaded before without the values of its folders; to load it a second time, rename it"
                                .formatted(file.version().path()));
            }
        }
        return latestProducer(file.id(), table);
    }

    private static Producer latestProducer(String id, Table table) {
        Producer producer = table.producer(id);
        if (producer.nextSequence() == 0
                || !Deadline.awaitWithoutLimit(
                                table.status(FileIdentity.successorOf(id), StatusRequest.LATEST_SEQUENCE))
                        .written()) {
            return producer;
        }
        producer.close();
        return latestProducer(FileIdentity.successorOf(id), table);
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
}
