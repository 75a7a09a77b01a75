/** Positions, tokens, schemas, the batch layout and the wire protocol. */
package io.tidewater.core;
