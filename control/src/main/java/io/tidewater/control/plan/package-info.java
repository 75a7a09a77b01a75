/**
 * Where replicas, leaders and committers go. These are functions of a state and of the nodes' health.
 *
 * <p>The <em>ring</em> is the ordered list of nodes that hold partitions. Each heads one replica set, its
 * <em>window</em>, and a partition's <em>home</em> is the window that it should end up in. A <em>round</em> is one
 * bounded set of moves.
 */
package io.tidewater.control.plan;
