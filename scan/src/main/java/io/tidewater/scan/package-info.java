/** Reads a table at one cut, across nodes and both tiers, with every row exactly once. */
package io.tidewater.scan;
