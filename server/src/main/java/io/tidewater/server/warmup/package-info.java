/** The load by which a new process warms up, and the signs that it has. */
package io.tidewater.server.warmup;
