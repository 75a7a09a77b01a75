/** The stage {@code resolved}, which lists the rows that have been replaced or deleted, and the reads that use its lists. */
package io.tidewater.derived.resolved;
