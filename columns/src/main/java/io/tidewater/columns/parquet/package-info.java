/**
 * Writes a table's Parquet files, and reads them back to merge them or to look up keys. Scans are left to DuckDB.
 *
 * <p>Files are sorted by key in small pages with a page index, so a lookup decodes one page of each column. The work goes
 * a column at a time over flat arrays. Only the encodings that are written here can be read here.
 */
package io.tidewater.columns.parquet;
