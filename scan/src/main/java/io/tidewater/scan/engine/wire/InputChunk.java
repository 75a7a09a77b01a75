package io.tidewater.scan.engine.wire;

import io.tidewater.core.batch.ColumnBatch;

/**
 * The node's answer to {@link EngineReply.Wanted}.
 *
 * @param rowCount which a batch without columns cannot tell
 */
public record InputChunk(int scan, int rowCount, ColumnBatch batch, boolean isLast) {}
