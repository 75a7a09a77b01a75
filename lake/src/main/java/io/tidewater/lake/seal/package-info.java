/** Turning replicated log records into Parquet files. {@code SealQueue} decides, and {@code TableSealer} acts. */
package io.tidewater.lake.seal;
