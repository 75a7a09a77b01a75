/** Messages as bytes, and errors as PostgreSQL's clients expect them. */
package io.tidewater.server.postgres.wire;
