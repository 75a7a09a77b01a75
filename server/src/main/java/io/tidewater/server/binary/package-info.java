/** The node's side of the native client protocol. */
package io.tidewater.server.binary;
