/** Runs the coordinator's statement in Java when it is plain, which saves a thread and about a millisecond of DuckDB. */
package io.tidewater.sql.direct;
