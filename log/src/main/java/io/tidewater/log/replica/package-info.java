/**
 * Each partition's log as one node holds it: an index into the shared write-ahead log, and the producer state that the
 * committed records leave behind. The same bytes serve as the hot tier.
 */
package io.tidewater.log.replica;
