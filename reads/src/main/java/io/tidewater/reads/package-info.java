/**
 * Answers frequent short reads from mirrors, and leaves every other statement to the general path.
 *
 * <p>A <em>mirror</em> is a node's in-memory copy of recent rows, found by key. Its <em>subject</em> says which rows
 * and columns it holds. The <em>general path</em> is the ordinary way of a query: choose a cut, plan and scan.
 * docs/internals/mirrors.md has the design.
 */
package io.tidewater.reads;
