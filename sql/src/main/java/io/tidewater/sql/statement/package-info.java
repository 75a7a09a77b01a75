/** The statements that Tidewater parses itself, and the rules by which DDL changes a table's definition. */
package io.tidewater.sql.statement;
