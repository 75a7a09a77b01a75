/** How a leader turns its rows into a chain of pieces, and merges and saves them. */
package io.tidewater.derived.build;
