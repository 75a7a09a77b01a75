/** PostgreSQL's catalog, as SQL over Tidewater's system tables. */
package io.tidewater.server.postgres.catalog;
