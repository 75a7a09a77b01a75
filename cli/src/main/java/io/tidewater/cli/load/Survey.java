package io.tidewater.cli.load;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The first pass over a file. It checks every row, and settles each column's type and spelling. */
final class Survey {
    /** Tried in this order for a new column. */
    private static final List<ColumnType> GUESSES = List.of(
            ColumnType.BOOLEAN,
            ColumnType.BIGINT,
            ColumnType.DOUBLE,
            ColumnType.DATE,
            ColumnType.TIMESTAMP,
            ColumnType.TIMESTAMPTZ,
            ColumnType.UUID,
            ColumnType.TEXT);

    /** How to read the file's column at {@code index} into the table's column {@code name}. */
    record Reading(int index, String name, ColumnType type, Convention convention) {}

    record Findings(List<Reading> readings, long rowCount) {
        /** Into this table, or else into the one that they would make. */
        Conversion conversion(@Nullable Schema table, LoadOptions options) {
            return new Conversion(table == null ? asSchema() : table, readings, options);
        }

        /** The table that they would make. */
        Schema asSchema() {
            List<Column> columns = new ArrayList<>();
            for (Reading reading : readings) {
                columns.add(new Column(Column.FIRST_USER_FIELD_ID + columns.size(), reading.name, reading.type, true));
            }
            return new Schema(1, columns, Column.FIRST_USER_FIELD_ID + columns.size() - 1);
        }
    }

    /**
     * @param target null for a table that is yet to be made, and for a column that is left out
     * @param witnesses trials that only show how the file spells its other columns
     */
    private record Source(String name, @Nullable Column target, List<TypeTrial> trials, List<TypeTrial> witnesses) {
        Source(String name, @Nullable Column target, List<TypeTrial> trials) {
            this(name, target, trials, List.of());
        }

        List<TypeTrial> allTrials() {
            return Stream.concat(trials.stream(), witnesses.stream()).toList();
        }
    }

    private final RecordReader records;
    private final @Nullable Schema schema;
    private final LoadOptions options;
    private final List<Source> sources = new ArrayList<>();
    /** By field ID. */
    private final long[] lastRowWithValue;

    private final TotalRowDetector totals;
    private long rowCount;
    private @Nullable Set<Convention> proven;
    private DryRun.@Nullable Made made;

    private Survey(RecordReader records, @Nullable Schema schema, LoadOptions options) {
        this.records = records;
        this.schema = schema;
        this.options = options;
        this.lastRowWithValue = new long[schema == null ? 0 : schema.lastFieldId() + 1];
        this.totals = new TotalRowDetector(looksForTotals() ? records.names() : List.of(), records.folderColumnCount());
    }

    /**
     * Without a schema, it guesses one. An IOException, checked or not, says where the file is wrong or ambiguous.
     *
     * @param dryRun gets each chunk converted as if it were the whole file, which is nearly always how the file is read
     */
    static Survey of(
            RecordReader records,
            @Nullable Schema schema,
            LoadOptions options,
            @Nullable DryRun dryRun,
            LongConsumer progress)
            throws IOException {
        Survey whole = new Survey(records, schema, options);
        whole.addSources(records.names().size(), records.headerPlace());
        Chunks.of(records)
                .gather(Chunks.mapping(chunk -> {
                    Survey part = new Survey(records, schema, options).see(chunk);
                    part.made = dryRun == null ? null : part.rehearse(chunk);
                    return part;
                }))
                .forEachOrdered(part -> {
                    whole.append(part);
                    if (dryRun != null) {
                        dryRun.add(part.made);
                    }
                    progress.accept(whole.rowCount);
                });
        if (whole.looksForTotals()) {
            whole.totals.refuse(options.footerRows(), whole::isTextByLastRow);
        }
        return whole;
    }

    private boolean looksForTotals() {
        return records.mayHaveTotals() && !options.keepsTotals();
    }

    private boolean isTextByLastRow(int column) {
        List<TypeTrial> trials = sources.get(column).trials();
        return schema == null
                && trials.stream().allMatch(trial -> trial.isHopeless() || trial.type.equals(ColumnType.TEXT))
                && trials.stream().anyMatch(trial -> trial.failsFirstAt(totals.lastRowNumber()));
    }

    /** @param later the columns of other files, whose values a guess must hold too */
    Findings findings(List<LaterColumn> later) throws IOException {
        return new Findings(readings(later), rowCount);
    }

    /** A line for each column that, read so, loses digits. */
    List<String> losses(Findings findings) {
        return findings.readings().stream()
                .flatMap(reading ->
                        lossOf(reading).map(loss -> "column %s: %s".formatted(reading.name(), loss)).stream())
                .toList();
    }

    private Optional<String> lossOf(Reading reading) {
        if (records.int96Columns().contains(records.names().get(reading.index()))) {
            return Optional.of("INT96 times were cut to the microsecond, if they were finer");
        }
        if (records.cutsTimes(reading.index())) {
            return Optional.of(TypeTrial.CUT_TIMES);
        }
        return sources.get(reading.index()).trials().stream()
                .filter(trial -> trial.type.equals(reading.type()))
                .flatMap(trial -> trial.loss().stream())
                .findFirst();
    }

    /** For a survey without a schema, of a file that will go into another's new table. */
    List<LaterColumn> asLaterColumns(Path file) {
        return sources.stream()
                .filter(source -> source.trials().stream().anyMatch(TypeTrial::hasValues))
                .map(source -> new LaterColumn(
                        source.name(),
                        source.trials().stream()
                                .filter(this::isPossible)
                                .map(trial -> fitOf(file, source, trial))
                                .toList()))
                .toList();
    }

    private LaterColumn.Fit fitOf(Path file, Source source, TypeTrial trial) {
        try {
            Optional<String> failure = trial.failure(source.name(), conventionOf(source, trial), options.given());
            return new LaterColumn.Fit(trial.type, trial.isDeclaredWhole(), failure.isEmpty(), null);
        } catch (IOException e) {
            String question = "its new table is also for %s: %s".formatted(file, e.getMessage());
            return new LaterColumn.Fit(trial.type, trial.isDeclaredWhole(), false, question);
        }
    }

    private boolean isPossible(TypeTrial trial) {
        return !trial.isHopeless() && !trial.isDoubtful(options.given());
    }

    /** Call it after the last row. */
    private Convention conventionOf(Source source, TypeTrial trial) throws IOException {
        if (proven == null) {
            proven = sources.stream()
                    .flatMap(each -> each.allTrials().stream())
                    .filter(this::isPossible)
                    .flatMap(each -> each.provenConvention().stream())
                    .collect(Collectors.toSet());
        }
        return trial.convention(source.name(), options.given(), proven, records.suggestsDecimalComma());
    }

    /** Null if the chunk fails by itself. The whole file decides whether that stands. */
    private DryRun.@Nullable Made rehearse(Chunk chunk) {
        try {
            Findings findings = findings(List.of());
            return findings.readings().isEmpty()
                    ? null
                    : findings.conversion(schema, options).rehearse(chunk);
        } catch (IOException | UncheckedIOException | TidewaterException _) {
            return null;
        }
    }

    /** A vector has no spellings to judge. Whether its values fit is found when they are converted. */
    private Survey see(Chunk chunk) {
        try {
            addSources(chunk.row(0).width(), chunk.row(0).place());
            List<Column> required = new ArrayList<>(schema == null ? List.of() : schema.columns());
            required.removeIf(Column::nullable);
            chunk.vectors().forEach((index, vector) -> {
                required.remove(sources.get(index).target());
                sources.get(index).trials().forEach(trial -> trial.see(vector));
            });
            if (chunk.vectors().isEmpty() || !required.isEmpty() || hasText(chunk)) {
                for (int row = 0; row < chunk.size(); row++) {
                    see(chunk.row(row), required);
                }
            }
            rowCount = chunk.size();
            if (looksForTotals()) {
                totals.see(chunk);
            }
            return this;
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    private boolean hasText(Chunk chunk) {
        return IntStream.range(0, sources.size())
                .anyMatch(index -> !chunk.vectors().containsKey(index)
                        && !options.skips(sources.get(index).name()));
    }

    private void append(Survey later) {
        rowCount += later.rowCount;
        totals.append(later.totals);
        for (int index = 0; index < later.sources.size(); index++) {
            List<TypeTrial> trials = later.sources.get(index).allTrials();
            if (index == sources.size()) {
                sources.add(later.sources.get(index));
                continue;
            }
            List<TypeTrial> own = sources.get(index).allTrials();
            for (int trial = 0; trial < trials.size(); trial++) {
                own.get(trial).append(trials.get(trial));
            }
        }
    }

    private void addSources(int count, String place) throws IOException {
        while (sources.size() < count) {
            String name = records.names().get(sources.size());
            if (name.isBlank()) {
                sources.add(new Source("", null, List.of()));
            } else if (options.skips(name)) {
                sources.add(new Source(name, null, List.of()));
            } else if (schema != null) {
                Column target = targetOf(name, schema, place);
                sources.add(new Source(
                        target.name(), target, List.of(new TypeTrial(target.type(), false)), witnessesFor(target)));
            } else if (sources.stream().anyMatch(source -> source.name().equalsIgnoreCase(name))) {
                throw new IOException("%s: two columns are named %s".formatted(place, name));
            } else {
                sources.add(new Source(
                        name,
                        null,
                        records.declaredType(sources.size())
                                .map(type -> List.of(new TypeTrial(type, false)))
                                .orElseGet(() -> GUESSES.stream()
                                        .map(type -> new TypeTrial(type, true))
                                        .toList())));
            }
        }
    }

    /**
     * A TEXT column proves what it would have as a new table's column. Its numbers may be lists or versions, so they
     * count only where the column may be TEXT for another file's sake.
     */
    private List<TypeTrial> witnessesFor(Column target) {
        if (!target.type().equals(ColumnType.TEXT)
                || records.declaredType(sources.size()).isPresent()) {
            return List.of();
        }
        return GUESSES.stream()
                .filter(type -> Convention.of(type).contains(Convention.DAY_FIRST)
                        || (options.create() && Convention.of(type).contains(Convention.POINT)))
                .map(type -> new TypeTrial(type, true))
                .toList();
    }

    private Column targetOf(String name, Schema table, String place) throws IOException {
        List<Column> alike = ColumnNames.meantBy(name, table);
        if (alike.size() != 1) {
            throw new IOException("%s: the table has no column '%s' (--skip leaves one out); it has %s"
                    .formatted(
                            place,
                            name,
                            table.columns().stream().map(Column::name).collect(Collectors.joining(", "))));
        }
        return alike.getFirst();
    }

    private void see(FileRow row, List<Column> required) throws IOException {
        rowCount++;
        if (sources.size() < row.width()) {
            addSources(row.width(), row.place());
        }
        for (int index = 0; index < sources.size(); index++) {
            Source source = sources.get(index);
            String field = row.value(index);
            if (source.name().isEmpty() && field != null && !field.isBlank() && !options.skips("")) {
                throw new IOException(
                        "%s: column %s has the value '%s' but no name in %s; give it one, or leave it out with --skip ''"
                                .formatted(
                                        row.place(),
                                        index + 1 - records.folderColumnCount(),
                                        field,
                                        records.headerPlace()));
            }
            for (TypeTrial trial : source.trials()) {
                if (field != null
                        && (schema != null || !trial.isHopeless())
                        && !TypeTrial.isNull(field, row.form(index), trial.type, options)
                        && !TypeTrial.isNullInJson(field, row.form(index), source.target())) {
                    trial.see(field, row, index);
                    noteValue(source, row);
                }
            }
            for (TypeTrial witness : source.witnesses()) {
                if (field != null
                        && !witness.isHopeless()
                        && !TypeTrial.isNull(field, row.form(index), witness.type, options)) {
                    witness.see(field, row, index);
                }
            }
        }
        for (Column column : required) {
            if (lastRowWithValue[column.fieldId()] != rowCount) {
                throw new MissingValueException(row.place(), column.name());
            }
        }
    }

    private void noteValue(Source source, FileRow row) throws IOException {
        Column target = source.target();
        if (target == null) {
            return;
        }
        if (lastRowWithValue[target.fieldId()] == rowCount) {
            throw new IOException("%s: column %s is given twice".formatted(row.place(), source.name()));
        }
        lastRowWithValue[target.fieldId()] = rowCount;
    }

    private List<Reading> readings(List<LaterColumn> later) throws IOException {
        List<Reading> readings = new ArrayList<>();
        for (int index = 0; index < sources.size(); index++) {
            Source source = sources.get(index);
            List<LaterColumn> others = later.stream()
                    .filter(column -> column.isNamed(source.name()))
                    .toList();
            for (TypeTrial trial : source.trials()) {
                boolean lastResort = trial.equals(source.trials().getLast());
                boolean isGoodGuess = trial.hasValues()
                        && isPossible(trial)
                        && others.stream().allMatch(other -> other.allows(trial.type));
                if (!lastResort && !isGoodGuess) {
                    continue;
                }
                if (lastResort) {
                    requireKept(others, source.name(), trial.type);
                }
                Convention convention = conventionOf(source, trial);
                Optional<String> failure = trial.failure(source.name(), convention, options.given());
                if (failure.isEmpty() && (lastResort || LaterColumn.areHeldAsSpelled(others, trial.type))) {
                    readings.add(new Reading(index, source.name(), trial.type, convention));
                    break;
                } else if (lastResort) {
                    throw new IOException(failure.get());
                }
            }
        }
        return readings;
    }

    private static void requireKept(List<LaterColumn> others, String column, ColumnType declared) throws IOException {
        ColumnType asGuessed = declared.equals(ColumnType.INTEGER) ? ColumnType.BIGINT : declared;
        if (!others.stream().allMatch(other -> other.isKeptBy(declared))
                || !LaterColumn.areHeldAsSpelled(others, asGuessed)) {
            throw new IOException(
                    "its column %s is a %s, which could change the values of a later file; create the table first"
                            .formatted(column, declared));
        }
    }
}
