/** Splits SQL text, and reads the statements that belong to a connection rather than to the SQL service. */
package io.tidewater.server.postgres.statement;
