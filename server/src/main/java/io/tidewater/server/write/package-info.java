/** Writes and status calls, from any interface to the partition's leader and up to the level asked for. */
package io.tidewater.server.write;
