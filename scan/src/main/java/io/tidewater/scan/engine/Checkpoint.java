package io.tidewater.scan.engine;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.schema.ColumnType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * A SQL function that is always true, and a place at which a statement can be stopped. Inside one expression DuckDB heeds
 * neither interrupts nor its memory limit, and a lambda is a loop inside one expression. Its argument only keeps the call from
 * being folded into a constant.
 */
public final class Checkpoint implements ScalarFunction.Body {
    public static final String NAME = "check_running";

    private static final int PAGE_BYTES = 4096;

    private final long maxBytes;
    private final Map<Bindings, Long> firstBytes = Collections.synchronizedMap(new WeakHashMap<>());

    private Checkpoint(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    static ScalarFunction failingAbove(long maxBytes) {
        return new ScalarFunction(NAME, List.of(ColumnType.BOOLEAN), ColumnType.BOOLEAN, new Checkpoint(maxBytes));
    }

    /** The process's resident memory but for files and the Java heap, which has its own limit. Only Linux says. */
    private static long nativeBytes() {
        try {
            String[] pages = Files.readString(Path.of("/proc/self/statm")).split(" ", -1);
            return (Long.parseLong(pages[1]) - Long.parseLong(pages[2])) * PAGE_BYTES
                    - Runtime.getRuntime().totalMemory();
        } catch (IOException _) {
            return 0;
        }
    }

    @Override
    public void apply(ColumnBatch arguments, ColumnBuilder results) {
        Bindings statement =
                InputFunction.BINDING.isBound() ? InputFunction.BINDING.get().bindings() : null;
        if (statement != null && statement.isRevoked()) {
            throw QueryErrors.cancelled();
        }
        long bytes = nativeBytes();
        // Memory that earlier statements have freed may stay resident for a while, and is not this one's fault.
        long grownBytes = bytes - (statement == null ? 0 : firstBytes.computeIfAbsent(statement, _ -> bytes));
        if (bytes > maxBytes && grownBytes > maxBytes / 8) {
            throw QueryErrors.of(ErrorCode.OVERLOADED, "The query needs more memory than the node has free");
        }
        for (int row = 0; row < arguments.rowCount(); row++) {
            results.addBoolean(true);
        }
    }
}
