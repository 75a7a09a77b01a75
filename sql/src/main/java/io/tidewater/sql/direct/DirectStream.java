package io.tidewater.sql.direct;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.ResumedStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The result of some steps over one read. Steps that need all rows run here only if those turn out to be few. Otherwise the
 * rows go to DuckDB, which has more threads and can spill.
 */
public final class DirectStream implements BatchStream {
    private static final int MAX_ROWS = 1 << 15;
    private static final long MAX_BYTES = 2 << 20;

    private final List<ResultColumn> columns;
    private final BoundSteps steps;
    private final BatchStream input;
    private final List<ColumnType> inputTypes;
    private final Function<Input, BatchStream> inEngine;
    private final Supplier<BatchStream> open;
    private @Nullable BatchStream handedOver;
    private boolean ended;

    /** @param inEngine runs the statement over the same rows */
    public DirectStream(
            List<ResultColumn> columns,
            BoundSteps steps,
            Supplier<BatchStream> open,
            Function<Input, BatchStream> inEngine) {
        this.columns = columns;
        this.steps = steps;
        this.open = open;
        this.input = open.get();
        this.inputTypes = input.columns().stream().map(ResultColumn::carrier).toList();
        this.inEngine = inEngine;
    }

    /** The result of rows that are all at hand, in at most one batch. Null if they are too many, or need DuckDB after all. */
    public static @Nullable List<ColumnBatch> finish(
            BoundSteps steps, List<ColumnType> types, List<ColumnBatch> batches) {
        long rows = 0;
        long bytes = 0;
        for (ColumnBatch batch : batches) {
            rows += batch.rowCount();
            bytes += batch.sizeBytes();
        }
        Frame result = rows > MAX_ROWS || bytes > MAX_BYTES ? null : steps.apply(Frame.of(types, batches));
        if (result == null) {
            return null;
        }
        return result.count() == 0 ? List.of() : List.of(result.toBatch());
    }

    @Override
    public List<ResultColumn> columns() {
        return columns;
    }

    @Override
    public @Nullable ColumnBatch next() {
        while (!ended && steps.wantMore()) {
            List<ColumnBatch> batches = read();
            Frame result = ended || !steps.needAllRows() ? steps.apply(Frame.of(inputTypes, batches)) : null;
            if (result == null) {
                boolean inputEnded = ended;
                ended = true;
                handedOver = inEngine.apply(inputOf(new ResumedStream(batches, input, inputEnded)));
            } else if (result.count() > 0) {
                return result.toBatch();
            }
        }
        return handedOver == null ? null : handedOver.next();
    }

    @Override
    public void letGo() {
        (handedOver == null ? input : handedOver).letGo();
    }

    /** Whoever starts the engine's statement also ends it. */
    @Override
    public void close() {
        input.close();
    }

    /** The engine gets all the rows or none, so it can have them again from their start when its process is lost. */
    private Input inputOf(BatchStream rest) {
        Queue<BatchStream> begun = new ArrayDeque<>(List.of(rest));
        return new Input.Reopened(rest.columns(), () -> Objects.requireNonNullElseGet(begun.poll(), open));
    }

    /** One batch, or as many as may be held if the steps need them all. */
    private List<ColumnBatch> read() {
        List<ColumnBatch> batches = new ArrayList<>();
        long rows = 0;
        long bytes = 0;
        while (batches.isEmpty() || (steps.needAllRows() && rows <= MAX_ROWS && bytes <= MAX_BYTES)) {
            ColumnBatch batch = input.next();
            if (batch == null) {
                ended = true;
                break;
            }
            batches.add(batch);
            rows += batch.rowCount();
            bytes += batch.sizeBytes();
        }
        return batches;
    }
}
