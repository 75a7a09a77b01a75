/**
 * Gives expressions the meanings that they have in PostgreSQL, by rewriting them into DuckDB's dialect before they are planned.
 * {@link io.tidewater.sql.postgres.Translator} walks the tree once, and {@code overloads.txt} has the rule for each function.
 */
package io.tidewater.sql.postgres;
