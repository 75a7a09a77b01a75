package io.tidewater.scan.worker;

import io.tidewater.columns.filter.Removal;
import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.parquet.FileSource;
import io.tidewater.columns.parquet.FileStatistics;
import io.tidewater.columns.parquet.Footer;
import io.tidewater.columns.parquet.KeptRows;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.RowMask;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.RangeLookup;
import io.tidewater.scan.task.ScanProtocol.StoredFile;
import io.tidewater.scan.task.ScanSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Fetches and checks the files of one task, for DuckDB to read by itself. The task's thread uses it. */
final class EngineFiles {
    /** Their deletion vectors take 16 MiB. */
    private static final long MAX_KEPT_ROWS = 128 << 20;

    /** @param path null if DuckDB cannot read it, or it has no rows */
    private record Ready(
            FileSource source, Footer footer, @Nullable Path path, RowMask.Effect effect) {}

    private final OpenFiles files;
    private final List<StoredFile> stored;
    private final @Nullable PositionRanges only;
    private final boolean isMasked;
    private final List<Ready> all;

    /** @param cut the {@linkplain DeletionVectors#digestOf digest} of {@code only} */
    EngineFiles(
            ScanSpec job, OpenFiles files, List<StoredFile> stored, @Nullable PositionRanges only, @Nullable UUID cut) {
        this.files = files;
        this.stored = stored;
        this.only = only;
        this.isMasked = job.mask() != null;
        Removal removal = job.removal();
        List<Integer> fields = job.filter(_ -> {}).fieldsRead(only != null && cut == null);
        List<Integer> withPositions = job.filter(_ -> {}).fieldsRead(true);
        this.all = files.prepareInParallel((file, footer) -> {
            RowMask.Effect effect = DeletionVectors.effectOf(job.mask(), cut, footer);
            if (footer.rowCount() == 0
                    || !footer.fitsIn(job.columns())
                    || (removal != null && footer.anyGroup(removal::mayApply))) {
                return new Ready(file, footer, null, effect);
            }
            file.fetch(footer.piecesFor(effect.keepsAll() ? fields : withPositions));
            Path path = file.fetch(footer.piecesFor(fields));
            footer.verify(file, fields);
            return new Ready(file, footer, path, effect);
        });
    }

    /**
     * Not if a file has a wider type than the cut's: DuckDB would narrow every row of it, and fail on a later row that does not fit. The same
     * goes for a file that may still hold rows which retention has removed, since only a {@link RowFilter} leaves those out.
     */
    boolean areReadable() {
        return all.stream().allMatch(file -> file.path != null || file.footer.rowCount() == 0)
                && keptRows() <= MAX_KEPT_ROWS;
    }

    long rowCount() {
        return all.stream().mapToLong(file -> file.footer.rowCount()).sum();
    }

    /** Of one row, or of the deletion vectors. */
    long largestBytes() {
        return all.stream().mapToLong(file -> file.footer.rowBytes()).reduce(keptRows() / Byte.SIZE / 2, Math::max);
    }

    private long keptRows() {
        return all.stream()
                .filter(file -> !file.effect.keepsAll())
                .mapToLong(file -> file.footer.rowCount())
                .sum();
    }

    /** @param filter it has the task's mask */
    List<Input.Files> inputs(RowFilter filter, DeletionVectors vectors, Runnable check) {
        Map<List<Column>, List<Path>> whole = new LinkedHashMap<>();
        List<Input.Files> inputs = new ArrayList<>();
        for (int index = 0; index < all.size(); index++) {
            Ready file = all.get(index);
            Footer footer = file.footer;
            List<Column> columns = FileStatistics.columnsOf(footer);
            if (file.path != null && footer.isWhole() && file.effect.keepsAll()) {
                whole.computeIfAbsent(columns, _ -> new ArrayList<>()).add(file.path);
            } else if (file.path != null) {
                check.run();
                inputs.add(new Input.Files(
                        List.of(file.path),
                        file.effect.cut() == null ? only : null,
                        footer.isWhole() ? null : new Input.RowSpan(footer.firstRow(), footer.rowCount()),
                        columns,
                        file.effect.keepsAll() ? null : keptOf(index, filter, vectors)));
            }
        }
        whole.forEach((columns, paths) -> inputs.add(new Input.Files(paths, only, null, columns)));
        return inputs;
    }

    private Input.Kept keptOf(int index, RowFilter filter, DeletionVectors vectors) {
        Ready file = all.get(index);
        RowFilter.Positions within = only == null || file.effect.cut() == null ? null : new RangeLookup(only)::contains;
        try {
            long[] bits = KeptRows.of(
                    file.source,
                    file.footer,
                    filter,
                    within,
                    vectors.of(stored.get(index).key(), file.effect));
            return new Input.Kept(file.footer.firstRow(), bits, isMasked);
        } catch (IOException | IndexOutOfBoundsException e) {
            throw files.unreadable(index, e);
        }
    }
}
