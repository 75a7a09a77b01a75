package io.tidewater.sql.bulk;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.jobs.Jobs;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.EditLog;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One statement's reading of files, on its coordinator, which sees only their listing and their footers. It goes in <em>steps</em>, each of
 * which is one edit and takes whole files. An incremental one leaves out the files that the table has, and any other has one step. One thread uses it.
 */
public final class Import {
    /** Smaller jobs would leave small files, and larger ones a long wait for the last of a step. */
    private static final long MIN_JOB_BYTES = 1 << 20;

    private static final long STEP_JOB_BYTES = 32 << 20;
    /** An edit's files travel in one message, and wait in one version of the catalog. */
    private static final int MAX_JOBS = 4_096;

    private static final long MAX_EDIT_BYTES = 1L << 40;
    private static final int MAX_WRITTEN_FILES = 20_000;
    private static final int MAX_READ_FILES = 500_000;
    private static final int FOOTERS_AHEAD = 16;
    private static final long LIST_MILLIS = 60_000;

    /**
     * @param files those that it has read
     * @param filesSkipped those that the table had when it began
     */
    public record Progress(long files, long bytes, long filesSkipped, long filesLeft, long bytesLeft) {}

    /** What a step has written. It counts once it is {@linkplain #committed committed}. */
    public static final class Step {
        private final List<TableEdits.AddedFile> written = new ArrayList<>();
        private final ByteArrayOutputStream imported = new ByteArrayOutputStream();
        private String lastKey;
        private long files;
        private long bytes;
        private boolean isLast;

        private Step(String after) {
            lastKey = after;
        }

        public List<TableEdits.AddedFile> written() {
            return written;
        }

        /** For {@link io.tidewater.spi.table.Edit#imported}. */
        public byte[] imported() {
            return imported.toByteArray();
        }
    }

    private final BulkServices services;
    private final Jobs<ImportJob, ImportJob.Result> jobs;
    private final int width;
    private final FilePattern pattern;
    private final ImportOptions options;
    private final boolean isIncremental;
    private final ObjectStore folder;
    private final ImportedFiles known = new ImportedFiles();
    private final List<ImportedFiles> ofFormerHolders = new ArrayList<>();
    private Progress progress = new Progress(0, 0, 0, 0, 0);
    private String lastKey = "";
    private boolean isDone;

    Import(
            BulkServices services,
            Jobs<ImportJob, ImportJob.Result> jobs,
            int width,
            FilePattern pattern,
            ImportOptions options,
            boolean isIncremental) {
        this.services = services;
        this.jobs = jobs;
        this.width = width;
        this.pattern = pattern;
        this.options = options;
        this.isIncremental = isIncremental;
        folder = services.external().open(pattern.folder());
    }

    /** Makes the survey fail at a new file that this log has. It is of a table which had the name before, and may have been copied. */
    public void avoidThoseOf(EditLog log, Deadline deadline) {
        ImportedFiles imported = new ImportedFiles();
        imported.catchUp(log, services.catalog(), deadline);
        ofFormerHolders.add(imported);
    }

    /** Counts the files, before any turn is taken. The log may be behind. */
    public void survey(EditLog log, Runnable check, Deadline deadline) {
        catchUp(log, deadline);
        long files = 0;
        long bytes = 0;
        long skipped = 0;
        FileListing.requirePlainFolder(pattern, services.external(), requests(check, deadline));
        FileListing listing = new FileListing(pattern, folder, "", requests(check, deadline));
        for (ObjectStore.Entry entry = listing.next(); entry != null; entry = listing.next()) {
            SourceFile file = SourceFile.of(pattern.folder(), entry);
            if (known.contains(file)) {
                skipped++;
            } else if (ofFormerHolders.stream().anyMatch(imported -> imported.hasAddressOf(file))) {
                throw new TidewaterException(
                        ErrorCode.INVALID_REQUEST,
                        "%s was loaded into the table that had this one's name before, and this one may be a copy. Name only new files. To load all again, give the table another name meanwhile, or COPY them"
                                .formatted(file.address()));
            } else {
                files++;
                bytes += file.sizeBytes();
            }
        }
        if (files + skipped == 0) {
            throw pattern.matchesNothing();
        }
        if (!isIncremental && (bytes > MAX_EDIT_BYTES || files > MAX_READ_FILES)) {
            throw tooLarge();
        }
        progress = new Progress(0, 0, skipped, files, bytes);
    }

    /**
     * Has the nodes write the next step's files. It may be called again in place of {@link #committed}.
     *
     * @param log the edits before this one
     */
    public Step write(
            RowTarget target, EditLog log, List<String> nodes, LongConsumer onRows, Runnable check, Deadline deadline) {
        catchUp(log, deadline);
        Step step = new Step(lastKey);
        long share = progress.bytesLeft / ((long) nodes.size() * width);
        long largest = isIncremental ? STEP_JOB_BYTES : Math.max(STEP_JOB_BYTES, progress.bytesLeft / MAX_JOBS);
        long jobBytes = Math.max(MIN_JOB_BYTES, share / Math.max(1, Math.ceilDiv(share, largest)));
        ImportJobs cut = new ImportJobs(filesOf(step, check, deadline), target, options, jobBytes);
        jobs.runAll(cut, nodes, check, (job, result) -> {
            step.written.addAll(result.files());
            onRows.accept(job.rows());
            if (!isIncremental && step.written.size() > MAX_WRITTEN_FILES) {
                throw tooLarge();
            }
        });
        return step;
    }

    public void committed(Step step) {
        lastKey = step.lastKey;
        isDone = step.isLast;
        progress = new Progress(
                progress.files + step.files,
                progress.bytes + step.bytes,
                progress.filesSkipped,
                isDone ? 0 : Math.max(1, progress.filesLeft - step.files),
                isDone ? 0 : Math.max(0, progress.bytesLeft - step.bytes));
    }

    public boolean isDone() {
        return isDone;
    }

    public Progress progress() {
        return progress;
    }

    private void catchUp(EditLog log, Deadline deadline) {
        if (isIncremental) {
            known.catchUp(log, services.catalog(), deadline);
        }
    }

    private static Supplier<Deadline> requests(Runnable check, Deadline deadline) {
        return () -> {
            check.run();
            return deadline.atMostMillis(LIST_MILLIS);
        };
    }

    /** Notes in the step each file that it gives. */
    private Supplier<ImportJobs.@Nullable Surveyed> filesOf(Step step, Runnable check, Deadline deadline) {
        FileListing listing = new FileListing(pattern, folder, lastKey, requests(check, deadline));
        Queue<CompletableFuture<ImportJobs.Surveyed>> ahead = new ArrayDeque<>();
        Deadline full = Deadline.afterMillis(services.node().settings().get(Imports.STEP_TIME));
        return () -> {
            while (ahead.size() < FOOTERS_AHEAD) {
                ObjectStore.Entry entry = listing.next();
                if (entry == null) {
                    break;
                }
                check.run();
                SourceFile file = SourceFile.of(pattern.folder(), entry);
                if (!known.contains(file)) {
                    ahead.add(CompletableFuture.supplyAsync(
                            () -> new ImportJobs.Surveyed(
                                    file,
                                    file.open(services.external(), () -> {}).groups()),
                            Thread::startVirtualThread));
                }
            }
            step.isLast = ahead.isEmpty();
            if (step.isLast
                    || (isIncremental
                            && step.files > 0
                            && (full.hasPassed() || step.written.size() > MAX_WRITTEN_FILES / 2))) {
                return null;
            }
            ImportJobs.Surveyed next = Deadline.awaitWithoutLimit(ahead.remove());
            ImportedFiles.write(next.file(), step.imported);
            step.lastKey = next.file().key();
            step.files++;
            step.bytes += next.file().sizeBytes();
            return next;
        };
    }

    private static TidewaterException tooLarge() {
        return new TidewaterException(
                ErrorCode.TOO_LARGE,
                "These files are too many for one atomic COPY. Use load, or the option INCREMENTAL");
    }
}
