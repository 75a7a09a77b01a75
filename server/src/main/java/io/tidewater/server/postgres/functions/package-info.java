/** What PostgreSQL's dialect needs and DuckDB cannot compute. It runs in the SQL process. */
package io.tidewater.server.postgres.functions;
