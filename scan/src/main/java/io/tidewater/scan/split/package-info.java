/** Runs one SELECT on many nodes, each time over another part of its tables' rows, all at the same cuts. */
package io.tidewater.scan.split;
