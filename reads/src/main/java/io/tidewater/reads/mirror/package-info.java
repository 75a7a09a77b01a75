/**
 * Keeping mirrors as fresh as their reads, and choosing which node has which.
 *
 * <p>A mirror fetches new rows, as <em>entries</em>, in <em>rounds</em>. In each it sends <em>questions</em> to
 * <em>hubs</em>, the nodes that <em>pull</em> from the partitions' leaders for many mirrors at once. A position is
 * <em>proved</em> if it includes all that was replicated when the question was asked.
 *
 * <p>A large subject is divided by key into <em>shards</em>. A shard's <em>owners</em> keep its mirror for the whole
 * cluster, and a <em>donor</em> is a node whose mirror another copies.
 */
package io.tidewater.reads.mirror;
