/** Rows in COPY's text, CSV and binary formats. */
package io.tidewater.server.postgres.copy;
