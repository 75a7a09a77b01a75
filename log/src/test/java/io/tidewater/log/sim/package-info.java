/**
 * A deterministic simulation of the production log. One seed decides every delay, fault and request, so a failure replays
 * exactly. The controller and the committer are models behind {@link io.tidewater.log.sim.ControlPlane} and
 * {@link io.tidewater.log.sim.Lake}, where other implementations can be put in.
 */
package io.tidewater.log.sim;
