/**
 * A SELECT as an immutable tree. DuckDB parses the text, and only what these types can hold is ever printed back, so a
 * construct that nobody has thought about cannot reach the engine.
 */
package io.tidewater.sql.tree;
