package io.tidewater.log.protocol;

/**
 * A message between two nodes' logs.
 *
 * @param incarnation of the cluster, as the sender knows it; a message of any other is ignored
 * @param runId of the sender's process
 * @param stateVersion of the sender's state, which shows that run
 */
public record Envelope(long incarnation, long runId, long stateVersion, Message message) {}
