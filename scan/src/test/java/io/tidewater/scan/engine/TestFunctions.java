package io.tidewater.scan.engine;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.sql.ScalarFunction;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Functions that misbehave in the engine process. */
public final class TestFunctions implements ScalarFunction.Library {
    @Override
    public List<ScalarFunction> functions() {
        return List.of(
                ofText("shout", TestFunctions::shout),
                ofText("crash", (_, _) -> Runtime.getRuntime().halt(134)),
                ofText("hang_once", TestFunctions::hangOnce));
    }

    private static ScalarFunction ofText(String name, ScalarFunction.Body body) {
        return new ScalarFunction(name, List.of(ColumnType.TEXT), ColumnType.TEXT, body);
    }

    private static void shout(ColumnBatch arguments, ColumnBuilder results) {
        for (int row = 0; row < arguments.rowCount(); row++) {
            Object text = arguments.column(0).valueAt(row);
            if ("no".equals(text)) {
                throw new TidewaterException(ErrorCode.FORBIDDEN, "Not that");
            }
            results.add(text == null ? null : text + "!");
        }
    }

    /** The call that creates the file never returns, and heeds no interrupt. */
    private static void hangOnce(ColumnBatch arguments, ColumnBuilder results) {
        Path file = Path.of(arguments.column(0).textAt(0));
        if (!Files.exists(file)) {
            try {
                Files.createFile(file);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            while (true) {
                LockSupport.park();
            }
        }
        results.addText("again");
    }
}
