package io.tidewater.sql.resolve;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.batch.ReadRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.ConditionTester;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.StoredConditions;
import io.tidewater.scan.task.ExactFilters;
import io.tidewater.scan.task.TableRead;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.lake.Footprints;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.extension.Searches;
import io.tidewater.sql.extension.Views;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One statement's readers of the rows that were written and not erased. Files, pieces and the hot tier keep the rows of a pending
 * {@link Erasure}, so each row that could be one is tested. Whatever reads through these need know nothing of ERASE.
 */
public final class UnerasedReaders implements Scans, Views, Searches {
    private static final String INPUT = "written_rows";

    /** No condition moves past a limit, so none can fail on an erased row, and quote it in the error. */
    private static final String BARRIER = " LIMIT " + (1L << 61);

    private record Table(TableDefinition newest, List<Erasure> pending) {}

    private final Scans scans;
    private final Views views;
    private final Searches searches;
    private final Catalog catalog;
    private final Engine engine;
    private final Map<Long, Table> tables = new HashMap<>();

    /** @param definitions all that the statement has seen. It may read the pieces of an earlier one, so each one's ERASEs count */
    public UnerasedReaders(
            Scans scans,
            Views views,
            Searches searches,
            Catalog catalog,
            Engine engine,
            List<TableDefinition> definitions) {
        this.scans = scans;
        this.views = views;
        this.searches = searches;
        this.catalog = catalog;
        this.engine = engine;
        definitions.forEach(table ->
                tables.merge(table.id(), new Table(table, table.erasures().pending()), UnerasedReaders::join));
    }

    /** Readers that know only the ERASEs which came before this one. */
    public UnerasedReaders before(Erasure later) {
        UnerasedReaders earlier = new UnerasedReaders(scans, views, searches, catalog, engine, List.of());
        tables.forEach((id, table) -> earlier.tables.put(
                id,
                new Table(
                        table.newest,
                        table.pending.stream()
                                .takeWhile(each -> !each.equals(later))
                                .toList())));
        return earlier;
    }

    private static Table join(Table one, Table other) {
        if (one.newest.revision() >= other.newest.revision()) {
            return one.newest.revision() == other.newest.revision() ? one : join(other, one);
        }
        if (other.newest.erasures().removed() > one.newest.erasures().latest()) {
            throw overtaken(other.newest);
        }
        return new Table(
                other.newest,
                Stream.concat(one.pending.stream(), other.pending.stream())
                        .distinct()
                        .toList());
    }

    @Override
    public Scans.Result scan(ScanRequest request, Deadline deadline) {
        return scan(scans, request, deadline);
    }

    @Override
    public Scans withExpiredRows() {
        return (request, deadline) -> scan(scans.withExpiredRows(), request, deadline);
    }

    private Scans.Result scan(Scans written, ScanRequest request, Deadline deadline) {
        List<ErasureCondition> conditions = conditionsFor(request.cut(), request.only(), request.filters(), deadline);
        if (conditions.isEmpty()) {
            return written.scan(request, deadline);
        }
        StoredConditions stored = StoredConditions.ofErasures(conditions);
        EngineStatement kept = select(request.columns(), INPUT, stored);
        ScanRequest.Fragment last = request.fragment();
        return new ConditionScans(written, engine, stored)
                .scan(
                        new ScanRequest(
                                        request.cut(),
                                        request.only(),
                                        columnsFor(request.cut(), request.columns(), conditions),
                                        request.filters(),
                                        last == null
                                                ? new ScanRequest.Fragment(INPUT, kept, null, true)
                                                : new ScanRequest.Fragment(
                                                        INPUT,
                                                        Fragments.after(kept, request.columns(), last),
                                                        null,
                                                        last.streams(),
                                                        null,
                                                        last.yields(),
                                                        last.enoughRows()),
                                        request.isLong())
                                .with(request.mask())
                                .with(request.keys()),
                        deadline);
    }

    @Override
    public BatchStream partials(Views.Read read, Deadline deadline) {
        if (conditionsFor(read.cut(), read.only(), read.rowFilters(), deadline).isEmpty()) {
            return views.partials(read, deadline);
        }
        ScanRequest.Fragment partials = new ScanRequest.Fragment(
                "unerased", EngineStatement.of(read.plan().partialSql("unerased")));
        ScanRequest request =
                new ScanRequest(read.cut(), read.only(), read.plan().tableColumns(), read.rowFilters(), partials);
        return scan(ExactFilters.apply(request, read.rowFilters(), null, true), deadline);
    }

    @Override
    public BatchStream matches(Searches.Read read, Deadline deadline) {
        List<ErasureCondition> conditions = conditionsFor(read.cut(), read.only(), read.filters(), deadline);
        if (conditions.isEmpty()) {
            return searches.matches(read, deadline);
        }
        List<Column> columns = columnsFor(read.cut(), read.columns(), conditions);
        Searches.Read allHits = new Searches.Read(
                read.table(), read.index(), read.query(), read.cut(), read.only(), columns, read.filters(), null, null);
        StoredConditions stored = StoredConditions.ofErasures(conditions);
        EngineStatement kept = select(read.columns(), INPUT, stored);
        ScanRequest.Fragment summary = read.summary();
        return engine.run(
                Fragments.over(
                        new ConditionTester(stored, columns, engine, false, deadline)
                                .tested(() -> searches.matches(allHits, deadline)),
                        new ScanRequest.Fragment(
                                INPUT, summary == null ? kept : Fragments.after(kept, read.columns(), summary))),
                deadline);
    }

    @Override
    public @Nullable ReadRequest<?, ?> batchRequest(Views.Read read) {
        return read.table().isErasing() ? null : views.batchRequest(read);
    }

    @Override
    public @Nullable ReadRequest<?, ?> batchRequest(Searches.Read read) {
        return read.table().isErasing() ? null : searches.batchRequest(read);
    }

    /** Whether other nodes can leave out the erased rows by themselves. */
    public boolean canReadInPlace(Cut cut, List<ColumnFilter> filters, Deadline deadline) {
        return StoredConditions.ofErasures(conditionsFor(cut, null, filters, deadline))
                .areInline();
    }

    /** The same read of a table that {@link #canReadInPlace}, without erased rows. */
    public TableRead of(TableRead read, Deadline deadline) {
        List<ErasureCondition> conditions = conditionsFor(read.cut(), null, read.filters(), deadline);
        int generation = tableOf(read.cut()).newest.erasures().generation();
        if (conditions.isEmpty()) {
            return new TableRead(
                    read.cut(),
                    read.columns(),
                    read.filters(),
                    read.splitBy(),
                    read.select(),
                    read.joined(),
                    generation,
                    read.mask());
        }
        Column splitBy = read.splitBy();
        return new TableRead(
                read.cut(),
                columnsFor(read.cut(), read.columns(), conditions),
                read.filters(),
                splitBy == null ? null : DeadRows.plainlyNamed(splitBy),
                "FROM (WITH unerased AS NOT MATERIALIZED (%s) FROM (WITH %s(%s) AS NOT MATERIALIZED (FROM unerased) %s))"
                        .formatted(
                                select(read.columns(), TableRead.ROWS, StoredConditions.ofErasures(conditions))
                                        .sql(),
                                TableRead.ROWS,
                                Fragments.namesOf(read.columns()),
                                read.select()),
                read.joined(),
                generation,
                read.mask());
    }

    /**
     * The statement's result, which fails once files may lack rows of an ERASE that the statement does not know. Files are rewritten
     * only when such statements have ended, so this happens just to one whose node was taken for down.
     */
    public BatchStream guard(BatchStream result) {
        return new BatchStream() {
            @Override
            public List<ResultColumn> columns() {
                return result.columns();
            }

            @Override
            public @Nullable ColumnBatch next() {
                ColumnBatch batch = result.next();
                for (Table table : tables.values()) {
                    if (catalog.latestRewrittenErasure(table.newest.id())
                            > table.newest.erasures().latest()) {
                        throw overtaken(table.newest);
                    }
                }
                return batch;
            }

            @Override
            public void letGo() {
                result.letGo();
            }

            @Override
            public void close() {
                result.close();
            }
        };
    }

    /** Whether an ERASE that came after the tokens may have taken a wanted row. Without tokens, every ERASE counts. */
    public boolean mayHaveErased(List<Token> tokens, long tableId, PositionRanges wanted, List<ColumnFilter> filters) {
        TableDefinition table = newest(tableId);
        int known = latestKnownBy(tokens, table);
        return table.erasures()
                .allFootprints()
                .anyMatch(
                        erased -> erased.schemaVersion() > known && Footprints.mayMeet(erased, table, wanted, filters));
    }

    /** The latest of the table's definitions that the statement has seen. */
    public TableDefinition newest(long tableId) {
        return Objects.requireNonNull(tables.get(tableId)).newest;
    }

    /** A write's token names no schema, so its position tells which ERASEs came before it. */
    private static int latestKnownBy(List<Token> tokens, TableDefinition table) {
        int passed = table.erasures()
                .fence()
                .all()
                .filter(fence -> fence.schemaVersion() > 0
                        && tokens.stream()
                                .flatMap(token -> token.marks().stream())
                                .anyMatch(mark -> mark.tableId() == table.id()
                                        && mark.partition() < fence.positions().size()
                                        && mark.position() > fence.positions().get(mark.partition())))
                .mapToInt(Erasures.Fence::schemaVersion)
                .reduce(0, Math::max);
        return tokens.stream()
                .flatMap(token -> token.cuts().stream())
                .filter(cut -> cut.tableId() == table.id())
                .mapToInt(Cut::schemaVersion)
                .reduce(passed, Math::max);
    }

    /** Those that a wanted row may meet. A reader may give rows that fail its filters, but the statement then leaves them out. */
    private List<ErasureCondition> conditionsFor(
            Cut cut, @Nullable PositionRanges only, List<ColumnFilter> filters, Deadline deadline) {
        Table table = tableOf(cut);
        if (table.pending.isEmpty()) {
            return List.of();
        }
        PositionRanges wanted = only == null ? PositionRanges.upTo(cut.positions()) : only;
        return table.pending.stream()
                .filter(erasure -> Footprints.mayMeet(erasure.footprint(), table.newest, wanted, filters))
                .map(erasure -> catalog.conditionOf(erasure, deadline))
                .filter(condition -> condition.filters().stream()
                        .noneMatch(own -> filters.stream().anyMatch(own::excludes)))
                .toList();
    }

    private List<Column> columnsFor(Cut cut, List<Column> wanted, List<ErasureCondition> conditions) {
        return ErasureCondition.columnsFor(wanted, conditions, tableOf(cut).newest);
    }

    private Table tableOf(Cut cut) {
        return Objects.requireNonNull(tables.get(cut.tableId()));
    }

    private static EngineStatement select(List<Column> wanted, String input, StoredConditions conditions) {
        String items =
                wanted.stream().map(column -> Deletion.nameOf(column.fieldId())).collect(Collectors.joining(", "));
        return EngineStatement.of("SELECT %s FROM %s WHERE NOT %s".formatted(items, input, conditions.any()) + BARRIER);
    }

    private static TidewaterException overtaken(TableDefinition table) {
        return new TidewaterException(
                ErrorCode.UNAVAILABLE,
                "Rows of %s were erased while the query ran; run it again".formatted(table.name()));
    }
}
