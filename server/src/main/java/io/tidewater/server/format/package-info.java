/** Rows as JSON, CSV and Arrow, on their way in and out. */
package io.tidewater.server.format;
