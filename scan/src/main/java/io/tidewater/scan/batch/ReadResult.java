package io.tidewater.scan.batch;

import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import java.util.List;

/**
 * A read's rows, and the cut that they stand for.
 *
 * @param lastNode the one whose answer came last
 */
public record ReadResult(Token cut, List<ColumnBatch> rows, String lastNode) {}
