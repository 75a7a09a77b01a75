/** Moves many rows between tables and files, on the nodes that hold the work. See docs/internals/bulk.md. */
package io.tidewater.sql.bulk;
