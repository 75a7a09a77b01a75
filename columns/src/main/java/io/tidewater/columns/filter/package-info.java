/** Picks rows by their values without DuckDB, and finds the hot batches that hold a key. */
package io.tidewater.columns.filter;
