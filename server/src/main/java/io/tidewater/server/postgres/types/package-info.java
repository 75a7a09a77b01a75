/** Values in PostgreSQL's text and binary formats. */
package io.tidewater.server.postgres.types;
