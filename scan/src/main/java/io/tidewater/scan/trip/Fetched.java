package io.tidewater.scan.trip;

import java.util.List;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.Token;
/** A read's rows, and the cut that they stand for. */
public record Fetched(Token cut, List<ColumnBatch> rows) {}
