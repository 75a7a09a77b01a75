/** Runs statements on their coordinator: names, cuts, admission, inputs, results, and the system tables about SQL. */
package io.tidewater.sql.run;
