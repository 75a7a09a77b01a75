/** Requests and answers in checksummed frames over TCP, for clients and between nodes. */
package io.tidewater.core.wire;
