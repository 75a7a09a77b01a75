/**
 * The write-ahead log, replication and the hot tier. Each partition is a replicated log with one leader and two
 * followers, as in Kafka. The terms below are used in all of its packages, and docs/internals/log.md has the protocol.
 *
 * <p>The <em>shared log</em> is the one write-ahead log that holds all of a node's replicas, and a <em>location</em> is
 * an address in it. A <em>record</em> is one entry of a partition, usually a batch. It is <em>committed</em> once a
 * quorum has fsynced it, and <em>durable</em> once it is in Iceberg. The <em>backlog</em> is the records that are not
 * durable yet, and a node's <em>fill</em> is the share of its tightest budget that is in use.
 *
 * <p>An <em>epoch</em> is one leader's term, and opens with a <em>start record</em>. To <em>fence</em> a replica is to
 * make it refuse earlier epochs. A replica <em>counts</em> toward a recovery once it is sure to hold all that it ever
 * acknowledged. A <em>run</em> is one start of a node.
 */
package io.tidewater.log;
