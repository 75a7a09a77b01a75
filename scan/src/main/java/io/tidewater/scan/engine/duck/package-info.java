/**
 * The engine process: DuckDB, called through its C API. None of this runs in the node's own process, and it keeps nothing
 * that a restart could lose.
 */
package io.tidewater.scan.engine.duck;
