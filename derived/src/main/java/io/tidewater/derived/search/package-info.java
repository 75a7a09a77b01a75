/**
 * Full-text search. A {@link io.tidewater.derived.search.Search} has one meaning, given by {@link
 * io.tidewater.derived.search.Clause}, which can be tested against one text or run as a Lucene query over an index's pieces.
 */
package io.tidewater.derived.search;
