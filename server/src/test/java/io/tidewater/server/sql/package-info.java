/** Compares Tidewater's SQL with one plain DuckDB that holds the same rows. */
package io.tidewater.server.sql;
