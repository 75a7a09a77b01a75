package io.tidewater.scan.engine.wire;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import java.util.List;

/** What the engine says about a statement. The last is {@link Done} or {@link Failed}. */
public sealed interface EngineReply {
    /** The text is valid, and the work begins. */
    record Bound() implements EngineReply {}

    record ParameterTypes(List<ResultColumn> types) implements EngineReply {}

    record Columns(List<ResultColumn> columns) implements EngineReply {}

    record Rows(ColumnBatch batch) implements EngineReply {}

    /** Asks for one {@link InputChunk}: the next rows of one scan of a source, with only these of its columns. */
    record Wanted(int scan, int slot, List<Integer> columns) implements EngineReply {}

    record Done() implements EngineReply {}

    /** OVERLOADED means that DuckDB had no more memory to give. */
    record Failed(ErrorCode code, String message) implements EngineReply {}
}
