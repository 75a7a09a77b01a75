package io.tidewater.sql.bulk;

import io.tidewater.columns.parquet.ForeignFile;
import io.tidewater.columns.parquet.OldCalendar;
import io.tidewater.columns.parquet.RawTimes;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.SqlText;
import io.tidewater.spi.table.TableDefinition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the local copy of some row groups as a table's rows. Its errors name the file, the row and the column. */
final class RowGroupReader {
    /** Many small batches would each cost the writer more than their rows. */
    private static final int BATCH_BYTES = 1 << 20;

    private static final Pattern ROW_IN_BATCH = Pattern.compile("(?s)Row (\\d+)(, column .*)");
    private static final long NO_LIMIT_MILLIS = Integer.MAX_VALUE;

    /**
     * A table's column, and where its values come from.
     *
     * @param rawTimes each gives a BLOB with a row's INT96 times, which must have no nanoseconds
     * @param isRecent false where the old calendar has shifted a value. Null if the file's writer did not use that
     */
    private record Source(
            Column column,
            String type,
            ValueCast cast,
            List<String> rawTimes,
            @Nullable String isRecent) {
        Stream<String> checks() {
            return Stream.concat(
                    rawTimes.stream(), Stream.of(isRecent, cast.isKept()).filter(Objects::nonNull));
        }
    }

    private final Engine engine;
    private final ImportJob.Piece piece;
    private final TableDefinition table;
    private final ImportOptions options;
    private final Path copy;
    private final ForeignFile.Fields fields;
    private final List<String> names;
    private final List<@Nullable Object> folderValues = new ArrayList<>();
    private final Deadline deadline = Deadline.afterMillis(NO_LIMIT_MILLIS);

    RowGroupReader(Engine engine, ImportJob job, ImportJob.Piece piece, Path copy, ForeignFile.Fields fields) {
        this.engine = engine;
        this.piece = piece;
        this.table = job.target().table();
        this.options = job.options();
        this.copy = copy;
        this.fields = fields;
        names = fields.stored().stream().map(ForeignFile.Field::name).toList();
    }

    /** The batches have passed {@link BatchCheck}. */
    void read(Consumer<ColumnBatch> sink) {
        try {
            convert(sink);
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.INVALID_SQL) {
                throw e;
            }
            throw invalid("it cannot be read: "
                    + String.valueOf(e.getMessage())
                            .replace(copy.toString(), piece.file().key())
                            .lines()
                            .findFirst()
                            .orElse(""));
        }
    }

    private void convert(Consumer<ColumnBatch> sink) {
        String from = " FROM read_parquet(%s, hive_partitioning = false) AS file(%s)"
                .formatted(
                        SqlText.pathLiteral(copy),
                        IntStream.range(0, names.size() + fields.rawTimes().size())
                                .mapToObj(index -> "c" + index)
                                .collect(Collectors.joining(", ")));
        List<Source> sources = match(
                engine.describe(EngineStatement.of("SELECT *" + from), deadline).columns());
        String select = Stream.concat(
                        sources.stream().map(source -> source.cast.converted()),
                        sources.stream().flatMap(Source::checks))
                .collect(Collectors.joining(", ", "SELECT ", from));
        BatchBuilder rows =
                new BatchBuilder(sources.stream().map(Source::column).toList());
        long count = 0;
        try (BatchStream read = engine.run(new EngineStatement(select, folderValues, Map.of(), true), deadline)) {
            for (ColumnBatch batch = read.next(); batch != null; batch = read.next()) {
                if (rows.rowCount() > 0 && rows.sizeBytes() + batch.sizeBytes() > BATCH_BYTES) {
                    sink.accept(checked(rows.buildForWrite(), count));
                }
                add(batch, sources, count, rows);
                count += batch.rowCount();
                if (count > piece.rows()) {
                    break;
                }
            }
        }
        if (count != piece.rows()) {
            throw invalid("its row groups do not have the rows that its footer counts");
        }
        sink.accept(checked(rows.buildForWrite(), count));
    }

    private List<Source> match(List<ResultColumn> types) {
        Map<String, Integer> places = new LinkedHashMap<>();
        for (int index = 0; index < names.size(); index++) {
            if (options.reads(names.get(index)) && places.put(Identifiers.fold(names.get(index)), index) != null) {
                throw invalid("it has two columns named " + names.get(index));
            }
        }
        List<Source> sources = new ArrayList<>();
        for (Column column : table.schema().columns()) {
            Integer place = places.remove(Identifiers.fold(column.name()));
            List<@Nullable String> inFolders =
                    options.reads(column.name()) ? piece.file().folderValuesOf(column.name()) : List.of();
            if (place != null) {
                ForeignFile.Field field = fields.stored().get(place);
                refuseFor(column, field.fault());
                String value = "c" + place;
                String type = types.get(place).sqlType();
                String isRecent = field.hasOldCalendar() ? ValueCast.isInBothCalendars(value, type) : null;
                sources.add(new Source(column, type, castOf(value, type, column), rawTimesOf(place), isRecent));
            } else if (!inFolders.isEmpty()) {
                refuseFor(column, fields.folderFaults().get(Identifiers.fold(column.name())));
                folderValues.add(inFolders.getLast());
                ValueCast cast = castOf("CAST($%s AS TEXT)".formatted(folderValues.size()), "VARCHAR", column);
                sources.add(new Source(column, "VARCHAR", cast, List.of(), null));
            } else if (options.reads(column.name())
                    && fields.lostIndex() != null
                    && Identifiers.same(fields.lostIndex(), column.name())) {
                throw invalid("pandas has written no column for its index %s. Write it after reset_index()"
                        .formatted(column.name()));
            } else if (!column.nullable() || options.lists(column.name())) {
                throw invalid("it has no column " + column.name());
            }
        }
        if (!places.isEmpty()) {
            throw invalid("%s has no column %s. Add that, or leave it out with the option SKIP, which load calls --skip"
                    .formatted(
                            table.name(), names.get(places.values().iterator().next())));
        }
        if (sources.isEmpty()) {
            throw invalid("it has none of the table's columns");
        }
        return sources;
    }

    private void refuseFor(Column column, @Nullable String fault) {
        if (fault != null) {
            throw invalid("in column %s, %s, or leave it out with SKIP or --skip".formatted(column.name(), fault));
        }
    }

    private ValueCast castOf(String value, String type, Column column) {
        return ValueCast.of(value, type, column, options.cutsNanoseconds());
    }

    private List<String> rawTimesOf(int place) {
        List<RawTimes> all = options.cutsNanoseconds() ? List.of() : fields.rawTimes();
        return IntStream.range(0, all.size())
                .filter(index -> all.get(index).field() == place)
                .mapToObj(index ->
                        bytesIn("c" + (names.size() + index), all.get(index).steps()))
                .toList();
    }

    private static String bytesIn(String value, List<RawTimes.Step> steps) {
        if (steps.isEmpty()) {
            return value;
        }
        List<RawTimes.Step> rest = steps.subList(1, steps.size());
        String element = "element" + rest.size();
        return switch (steps.getFirst()) {
            case STRUCT -> bytesIn("struct_extract(%s, '%s')".formatted(value, RawTimes.INNER), rest);
            case LIST ->
                "unhex(list_aggr(list_transform(%s, lambda %s: hex(%s)), 'string_agg', ''))"
                        .formatted(value, element, bytesIn(element, rest));
        };
    }

    private void add(ColumnBatch batch, List<Source> sources, long rowsBefore, BatchBuilder rows) {
        int flags = sources.size();
        for (int index = 0; index < sources.size(); index++) {
            Source source = sources.get(index);
            for (int left = source.rawTimes.size(); left > 0; left--) {
                requireMicroseconds(batch.column(flags++), source, rowsBefore);
            }
            if (source.isRecent != null) {
                requireAll(batch.column(flags++), source, rowsBefore, OldCalendar.FAULT);
            }
            if (source.cast.isKept() != null) {
                requireAll(batch.column(flags++), source, rowsBefore, whyNotKept(source));
            }
            if (source.cast.isSpelled()) {
                addSpelled(batch.column(index), rowsBefore, rows.column(index));
            } else {
                rows.column(index).addRows(batch.column(index).as(source.column.type()), 0, batch.rowCount());
            }
        }
    }

    private void addSpelled(ColumnVector strings, long rowsBefore, ColumnBuilder column) {
        for (int row = 0; row < strings.rowCount(); row++) {
            try {
                if (strings.isNull(row)) {
                    column.addNull();
                } else {
                    SpelledValues.add(column, strings.textAt(row), options.cutsNanoseconds());
                }
            } catch (IllegalArgumentException e) {
                throw invalidRow(
                        rowsBefore + row,
                        ", column %s: %s".formatted(column.column().name(), e.getMessage()));
            }
        }
    }

    private void requireMicroseconds(ColumnVector times, Source source, long rowsBefore) {
        for (int row = 0; row < times.rowCount(); row++) {
            if (!times.isNull(row) && RawTimes.haveNanoseconds(times.sliceAt(row))) {
                throw invalidRow(
                        rowsBefore + row,
                        ", column %s: %s".formatted(source.column.name(), SpelledValues.HAS_NANOSECONDS));
            }
        }
    }

    private static String whyNotKept(Source source) {
        return source.type.endsWith("_NS") && source.column.type().kind() != ColumnType.Kind.DATE
                ? SpelledValues.HAS_NANOSECONDS
                : "the file's %s has no equal in %s".formatted(source.type, source.column.sqlType());
    }

    private void requireAll(ColumnVector flags, Source source, long rowsBefore, String cause) {
        for (int row = 0; row < flags.rowCount(); row++) {
            if (!flags.booleanAt(row)) {
                throw invalidRow(rowsBefore + row, ", column %s: %s".formatted(source.column.name(), cause));
            }
        }
    }

    private ColumnBatch checked(ColumnBatch batch, long rowsThrough) {
        try {
            BatchCheck.verify(batch, table.schemas());
            return batch;
        } catch (TidewaterException e) {
            Matcher place = ROW_IN_BATCH.matcher(String.valueOf(e.getMessage()));
            throw place.matches()
                    ? invalidRow(rowsThrough - batch.rowCount() + Long.parseLong(place.group(1)) - 1, place.group(2))
                    : invalid(String.valueOf(e.getMessage()));
        }
    }

    private TidewaterException invalidRow(long row, String rest) {
        return new TidewaterException(
                ErrorCode.INVALID_ROW,
                "%s, row %s%s".formatted(piece.file().address(), piece.firstRow() + row + 1, rest));
    }

    private TidewaterException invalid(String cause) {
        return new TidewaterException(
                ErrorCode.INVALID_ROW, "%s: %s".formatted(piece.file().address(), cause));
    }
}
