package io.tidewater.scan.engine;

import static java.util.stream.Collectors.joining;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.scan.engine.wire.EngineRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The inputs of one running statement: for each name, the SELECT that stands for it, and the rows behind those. */
final class Bindings {
    private static final AtomicLong RANGE_HANDLES = new AtomicLong();
    /** No condition moves past a limit. This one is more than any file has. */
    private static final String BARRIER = " LIMIT " + (1L << 61);

    private final Map<String, EngineRequest.Relation> relations = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final List<RowSource> sources = new ArrayList<>();
    private final List<EngineRequest.Ranges> ranges = new ArrayList<>();
    private final List<EngineRequest.Kept> vectors = new ArrayList<>();
    private final Queue<BatchStream> streams = new ConcurrentLinkedQueue<>();
    private boolean readsFiles;
    private boolean hasSpentStream;
    private volatile boolean revoked;

    Bindings(Map<String, Input> inputs) {
        inputs.forEach((name, input) -> {
            int slot = sources.size();
            String select = select(name, input);
            boolean isPlain = sources.size() > slot && standsAlone(input, sources.get(slot));
            relations.put(name, new EngineRequest.Relation(name, select, isPlain ? slot : -1));
        });
    }

    EngineRequest request(boolean describes, EngineStatement statement, boolean isForClient) {
        return new EngineRequest(
                describes,
                statement.sql(),
                ParameterRow.toRow(statement.parameters()),
                List.copyOf(relations.values()),
                sources.stream()
                        .map(source ->
                                new EngineRequest.Source(source.columns(), source.estimatedRows(), source.isAtHand()))
                        .toList(),
                ranges,
                vectors,
                readsFiles,
                statement.isLong(),
                isForClient);
    }

    RowSource source(int slot) {
        return sources.get(slot);
    }

    /** Runs code that reads the inputs' memory, unless that has been taken back. */
    synchronized <T> T whileValid(Supplier<T> reading) {
        if (revoked) {
            throw QueryErrors.cancelled();
        }
        return reading.get();
    }

    /** Ends the scans so far, and tells whether the inputs can be read again from their start. */
    boolean rewind() {
        closeStreams();
        return !hasSpentStream;
    }

    /** After this, no batch of the inputs is read. */
    void revoke() {
        revoked = true;
        closeStreams();
        // Waits for the read in progress, which the closing has woken.
        synchronized (this) {
            sources.clear();
        }
    }

    private static boolean standsAlone(Input input, RowSource source) {
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        names.add("");
        return !(input instanceof Input.TableRows rows && !rows.files().isEmpty())
                && source.columns().stream()
                        .allMatch(column -> CarrierTypes.isCarriedAsItself(column) && names.add(column.name()));
    }

    private void closeStreams() {
        for (BatchStream stream = streams.poll(); stream != null; stream = streams.poll()) {
            stream.close();
        }
    }

    private String select(String name, Input input) {
        return switch (input) {
            case Input.Batches(var columns, var batches) -> select(RowSource.of(columns, batches));
            case Input.Reopened(var columns, var open, long rows) ->
                select(RowSource.streaming(columns, rows, () -> own(open.get())));
            case Input.Stream(var stream) -> {
                AtomicBoolean opened = new AtomicBoolean();
                yield select(RowSource.streaming(stream.columns(), RowSource.STREAM_ROWS_GUESS, () -> {
                    if (opened.getAndSet(true)) {
                        throw new TidewaterException(
                                ErrorCode.INTERNAL, "Input %s is a stream, and was scanned twice".formatted(name));
                    }
                    hasSpentStream = true;
                    return own(stream);
                }));
            }
            case Input.TableRows rows -> select(rows);
            case Input.Select(String sql) -> sql;
        };
    }

    private BatchStream own(BatchStream stream) {
        streams.add(stream);
        if (revoked) {
            closeStreams();
        }
        return stream;
    }

    private String select(RowSource source) {
        sources.add(source);
        List<ResultColumn> columns = source.columns();
        return "SELECT %s FROM %s(%s)"
                .formatted(
                        IntStream.range(0, columns.size())
                                .mapToObj(index -> CarrierTypes.fromCarrier("c" + index, columns.get(index)) + " AS "
                                        + Identifiers.quote(columns.get(index).name()))
                                .collect(joining(", ")),
                        EngineRequest.ROWS_FUNCTION,
                        sources.size() - 1);
    }

    private String select(Input.TableRows rows) {
        List<Column> columns = rows.columns();
        List<String> parts = new ArrayList<>();
        rows.files().stream()
                .filter(files -> !files.paths().isEmpty())
                .forEach(files -> parts.add(select(columns, files)));
        if (parts.isEmpty() || !rows.hot().isEmpty()) {
            parts.add(select(RowSource.hot(columns, rows.hot())));
        }
        return String.join(" UNION ALL ", parts);
    }

    private String select(List<Column> columns, Input.Files files) {
        readsFiles = true;
        List<Column> read = columns;
        List<String> conditions = new ArrayList<>();
        if (files.only() != null) {
            ranges.add(new EngineRequest.Ranges(RANGE_HANDLES.incrementAndGet(), files.only()));
            read = with(with(columns, Column.PARTITION), Column.POSITION);
            conditions.add("%s(%s, %s, %s)"
                    .formatted(
                            EngineRequest.RANGES_FUNCTION,
                            ranges.getLast().handle(),
                            inFile(Column.PARTITION),
                            inFile(Column.POSITION)));
        }
        Input.Kept kept = files.kept();
        if (kept != null) {
            vectors.add(new EngineRequest.Kept(RANGE_HANDLES.incrementAndGet(), kept.firstRow(), kept.bits()));
            conditions.add("%s(%s, file_row_number)"
                    .formatted(EngineRequest.KEPT_FUNCTION, vectors.getLast().handle()));
        }
        if (files.rows() != null) {
            conditions.add("file_row_number >= %s AND file_row_number < %s"
                    .formatted(
                            files.rows().first(),
                            files.rows().first() + files.rows().count()));
        }
        // A column of that name hides DuckDB's own.
        boolean isByPlace = !files.stored().isEmpty()
                && files.stored().stream().noneMatch(column -> Identifiers.same(column.name(), "file_row_number"));
        String paths = files.paths().stream().map(SqlText::pathLiteral).collect(joining(", "));
        return "SELECT %s FROM (FROM read_parquet([%s], hive_partitioning = false%s%s)"
                        .formatted(
                                columns.stream()
                                        .map(column -> "CAST(%s AS %s) AS %s"
                                                .formatted(
                                                        isByPlace && fieldIndex(files.stored(), column) < 0
                                                                ? "NULL"
                                                                : "stored." + inFile(column),
                                                        column.sqlType(),
                                                        Identifiers.quote(column.name())))
                                        .collect(joining(", ")),
                                paths,
                                isByPlace ? byPlace(files.stored()) : byFieldId(read),
                                conditions.isEmpty()
                                        ? ""
                                        : " WHERE " + String.join(" AND ", conditions)
                                                + (kept != null && kept.guards() ? BARRIER : ""))
                + " AS stored";
    }

    private static String byPlace(List<Column> stored) {
        return stored.stream().map(Bindings::inFile).collect(joining(", ", ") AS file(", ")"));
    }

    /** This serves any files, but DuckDB then expects a single row of them. */
    private static String byFieldId(List<Column> read) {
        return read.stream()
                .map(column -> "%s: {name: '%s', type: '%s', default_value: NULL}"
                        .formatted(column.fieldId(), inFile(column), column.type()))
                .collect(joining(", ", ", schema = MAP {", "})"));
    }

    /** Not the user's name, which could hide DuckDB's {@code file_row_number}. */
    private static String inFile(Column column) {
        return "f" + column.fieldId();
    }

    private static List<Column> with(List<Column> columns, Column needed) {
        return fieldIndex(columns, needed) >= 0
                ? columns
                : Stream.concat(columns.stream(), Stream.of(needed)).toList();
    }

    private static int fieldIndex(List<Column> columns, Column wanted) {
        return columns.stream().map(Column::fieldId).toList().indexOf(wanted.fieldId());
    }
}
