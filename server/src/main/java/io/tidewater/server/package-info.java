/** A node: its parts wired together, and its network interfaces. */
package io.tidewater.server;
