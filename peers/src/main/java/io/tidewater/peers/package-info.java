/** The connections between nodes. */
package io.tidewater.peers;
