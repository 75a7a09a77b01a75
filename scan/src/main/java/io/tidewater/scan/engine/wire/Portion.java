package io.tidewater.scan.engine.wire;

import io.tidewater.core.batch.ColumnBatch;

/**
 * The node's answer to {@link Reply.Wanted}.
 *
 * @param rowCount which a batch without columns cannot tell
 */
public record Portion(int scan, int rowCount, ColumnBatch batch, boolean isLast) {}
