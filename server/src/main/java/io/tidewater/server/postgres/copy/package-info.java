/** Rows in COPY's text and CSV formats. */
package io.tidewater.server.postgres.copy;
