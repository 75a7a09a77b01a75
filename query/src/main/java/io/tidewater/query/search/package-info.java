/**
 * Full-text search. A {@link io.tidewater.query.search.Search} has one meaning, given by {@link
 * io.tidewater.query.search.Clause}, which can be tested against one text or run as a Lucene query over an index's pieces.
 */
package io.tidewater.query.search;
