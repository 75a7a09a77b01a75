/**
 * The stage {@code resolved}, which lists the rows that have been replaced or deleted, and the reads that use its
 * lists.
 *
 * <p>A primary key's <em>winner</em> is its row with the highest version. A row <em>dies</em> when another outranks it
 * or a DELETE hides it. The <em>resolver</em> is the one node that lists a table's dead rows. It follows the table in
 * <em>steps</em>, each of which gives one piece.
 */
package io.tidewater.derived.resolved;
