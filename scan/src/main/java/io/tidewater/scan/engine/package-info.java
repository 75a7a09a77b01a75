/**
 * Runs a {@link io.tidewater.scan.engine.EngineStatement} over batches, hot rows and Parquet files, in a child process whose
 * crash or growth cannot harm the node. It trusts the SQL that it is given with the node's files, so users' SQL must be
 * confined before it gets here.
 */
package io.tidewater.scan.engine;
