/**
 * Embedded DuckDB on one node: runs a {@link io.tidewater.scan.engine.Statement} over batches, hot rows and Parquet
 * files. It trusts the SQL that it is given, so users' SQL must be confined before it gets here.
 */
package io.tidewater.scan.engine;
