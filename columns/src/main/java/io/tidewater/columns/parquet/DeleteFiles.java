package io.tidewater.columns.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.columns.filter.Removal;
import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Iceberg's position delete files, which name rows by their numbers in a data file. */
public final class DeleteFiles {
    // Iceberg's specification fixes these names and IDs.
    private static final Column FILE_PATH = new Column(2_147_483_546, "file_path", ColumnType.TEXT, false);
    private static final Column POS = new Column(2_147_483_545, "pos", ColumnType.BIGINT, false);

    private static final int PAGE_ROWS = PageValues.MAX_ROWS;
    private static final int GROUP_ROWS = 32 * PAGE_ROWS;
    private static final int PAGES_PER_READ = 8;

    private DeleteFiles() {}

    /** The numbers of a data file's rows that are not live, or that retention has removed. */
    public static BitSet hiddenRows(FileSource file, RowFilter.Positions live, @Nullable Removal removal)
            throws IOException {
        Footer footer = Footer.read(file);

        file.fetch(footer.piecesFor(
                removal == null
                        ? List.of(Column.PARTITION.fieldId(), Column.POSITION.fieldId())
                        : List.of(
                                Column.PARTITION.fieldId(),
                                Column.POSITION.fieldId(),
                                removal.time().fieldId())));
        BitSet hidden = new BitSet(Math.toIntExact(footer.rowCount()));
        ColumnValues partitions = new ColumnValues(false);
        ColumnValues positions = new ColumnValues(false);
        ColumnValues times = new ColumnValues(false);
        int firstRow = 0;
        try (PageDecoder decoder = PageDecoder.take()) {
            for (Footer.Group group : footer.groups) {
                Footer.Pages pages = footer.pagesOf(group, file);
                for (int from = 0; from < pages.count(); from += PAGES_PER_READ) {
                    PageRun run = new PageRun(
                            file, footer, group, pages, from, Math.min(pages.count(), from + PAGES_PER_READ));
                    decoder.read(run, Column.PARTITION.fieldId(), partitions.reset(Column.PARTITION.type()));
                    decoder.read(run, Column.POSITION.fieldId(), positions.reset(Column.POSITION.type()));
                    if (removal != null) {
                        decoder.read(
                                run,
                                removal.time().fieldId(),
                                times.reset(removal.time().type()));
                    }
                    for (int row = 0; row < positions.size; row++) {
                        int partition = (int) partitions.words[row];
                        long position = positions.words[row];
                        if (!live.contains(partition, position)
                                || (removal != null
                                        && !times.nulls[row]
                                        && removal.floors().removes(partition, position, times.words[row]))) {
                            hidden.set(firstRow + row);
                        }
                    }
                    firstRow += positions.size;
                }
            }
        }
        return hidden;
    }

    /** Writes the delete file for these rows of the data file at {@code location}. */
    public static ParquetFiles.Written write(Path path, TableDefinition table, String location, BitSet rows)
            throws IOException {
        byte[] name = location.getBytes(UTF_8);
        ColumnValues names = new ColumnValues(false);
        ColumnValues numbers = new ColumnValues(false);
        PrimitiveIterator.OfInt next = rows.stream().iterator();
        try (ChunkEncoder encoder = new ChunkEncoder()) {
            OutputFile file =
                    new OutputFile(path, new FileColumns(table, List.of(FILE_PATH, POS), new BitSet(), new BitSet()));
            for (int left = rows.cardinality(); left > 0; left -= GROUP_ROWS) {
                int count = Math.min(left, GROUP_ROWS);
                names.reset(FILE_PATH.type()).grow(count);
                Arrays.fill(names.words, 0, count, ColumnValues.span(names.heap.at, name.length));
                names.heap.write(name, 0, name.length);
                numbers.reset(POS.type()).grow(count);
                for (int row = 0; row < count; row++) {
                    numbers.words[row] = next.nextInt();
                }
                file.addRowGroup(
                        count, List.of(encode(encoder, FILE_PATH, names), encode(encoder, POS, numbers)), false);
            }
            return file.finish(null);
        } catch (IOException | RuntimeException e) {
            Files.deleteIfExists(path);
            throw e;
        }
    }

    private static ChunkEncoder.Chunk encode(ChunkEncoder encoder, Column column, ColumnValues values)
            throws IOException {
        int[] breaks = IntStream.rangeClosed(0, Math.ceilDiv(values.size, PAGE_ROWS))
                .map(page -> Math.min(values.size, page * PAGE_ROWS))
                .toArray();
        return Objects.requireNonNull(
                encoder.encode(column, values, IntStream.range(0, values.size).toArray(), breaks, Long.MAX_VALUE));
    }
}
