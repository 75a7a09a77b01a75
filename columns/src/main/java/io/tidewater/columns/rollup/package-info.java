/** Plain GROUP BYs without DuckDB: by hashing for queries, and by sorting for views. */
package io.tidewater.columns.rollup;
