/**
 * The controller: one Raft group that decides members, tables, placement and epochs, much as Kafka's KRaft quorum does.
 * The terms below are used in all of its packages, and docs/internals/controller.md has the rules.
 *
 * <p>A <em>voter</em> is a node in that Raft group. A <em>run</em> is one start of a node, with a random ID. An
 * <em>incarnation</em> is a cluster's life between two restores from the object store.
 *
 * <p>A <em>change</em> is one entry of the Raft log. A <em>sync</em> is the leader's heartbeat to a node: it carries
 * the changes that the node lacks, called <em>news</em>, and is answered with the node's <em>report</em>.
 *
 * <p>The <em>record</em> is the copy of the definitions in the object store, from which a restore starts. An
 * <em>edit</em> is a change of definitions, which must reach the record before it takes effect.
 */
package io.tidewater.control;
