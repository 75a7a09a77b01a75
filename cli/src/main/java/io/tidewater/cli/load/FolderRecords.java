package io.tidewater.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.columns.parquet.FrameMetadata;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * A file's rows, after the columns that its folders give, as in {@code region=north/part-0.parquet}. A folder counts unless the
 * file has that column itself or the table lacks it.
 */
final class FolderRecords implements RecordReader {
    private static final String NULL = "__HIVE_DEFAULT_PARTITION__";

    private static final Pattern POINTED = Pattern.compile("\\s*[+-]?\\d*\\.\\d+([eE][+-]?\\d+)?\\s*");

    private final RecordReader file;
    private final List<String> folderNames = new ArrayList<>();
    private final List<@Nullable String> folderValues = new ArrayList<>();
    private final List<Form> folderForms = new ArrayList<>();

    /** {@code file} is closed with this. */
    FolderRecords(RecordReader file, List<String> folders, LoadOptions options, @Nullable Schema schema)
            throws IOException {
        this.file = file;
        file.readFirstNames();
        for (String folder : folders) {
            String name = unescape(folder.substring(0, folder.indexOf('=')));
            String value = folder.substring(folder.indexOf('=') + 1);
            Predicate<String> isMeant = other -> other.equalsIgnoreCase(name) || ColumnNames.areAlike(name, other);
            if (file.names().stream().noneMatch(isMeant)
                    && (schema == null
                            || schema.columns().stream().map(Column::name).anyMatch(isMeant))) {
                // Other writers spell the unit out.
                if (file.wasDuration(name) && value.matches("-?\\d+") && !options.skips(name)) {
                    throw FrameMetadata.lostUnit("its folder " + folder, name);
                }
                folderNames.add(name);
                folderValues.add(value.equals(NULL) ? null : unescape(value));
                folderForms.add(POINTED.matcher(unescape(value)).matches() ? Form.FOLDER_NUMBER : Form.FIELD);
            }
        }
    }

    /** The folders above a file that are named like {@code column=value}. */
    static List<String> foldersOf(Path file) {
        Path path = file.toAbsolutePath().normalize();
        return StreamSupport.stream(path.spliterator(), false)
                .limit(path.getNameCount() - 1L)
                .map(Path::toString)
                .filter(folder -> folder.indexOf('=') > 0)
                .toList();
    }

    /** Unlike a form's, these names have a plus for a plus, and may have a percent sign that escapes nothing. */
    private static String unescape(String text) {
        return URLDecoder.decode(text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
    }

    @Override
    public Chunk nextChunk() throws IOException {
        Chunk own = file.nextChunk();
        Map<Integer, ColumnVector> vectors = new HashMap<>();
        own.vectors().forEach((index, vector) -> vectors.put(index + folderColumnCount(), vector));
        return new Chunk(own.size(), index -> withFolders(own.row(index)), vectors);
    }

    @Override
    public boolean cutsTimes(int index) {
        return index >= folderColumnCount() && file.cutsTimes(index - folderColumnCount());
    }

    private FileRow withFolders(FileRow row) {
        int added = folderColumnCount();
        return new FileRow(
                added + row.width(),
                index -> index < added ? folderValues.get(index) : row.value(index - added),
                index -> index < added ? folderForms.get(index) : row.form(index - added),
                row.unit(),
                row.number());
    }

    @Override
    public List<String> names() {
        return Stream.concat(folderNames.stream(), file.names().stream()).toList();
    }

    @Override
    public int folderColumnCount() {
        return folderNames.size();
    }

    @Override
    public String headerPlace() {
        return file.headerPlace();
    }

    @Override
    public Optional<ColumnType> declaredType(int index) {
        return index < folderColumnCount() ? Optional.empty() : file.declaredType(index - folderColumnCount());
    }

    @Override
    public Set<String> int96Columns() {
        return file.int96Columns();
    }

    @Override
    public boolean mayHaveTotals() {
        return file.mayHaveTotals();
    }

    @Override
    public boolean suggestsDecimalComma() {
        return file.suggestsDecimalComma();
    }

    @Override
    public Optional<String> passedOver() {
        return file.passedOver();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
