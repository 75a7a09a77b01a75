package io.tidewater.spi.cluster;

import java.util.Map;

/**
 * How long a node's small trials of its work take, in milliseconds. A trial that has not succeeded yet counts with the time since it was
 * first tried.
 *
 * @param networkMillis for a few peers, how long a message of more than one packet has been waiting for its echo
 * @param diskMillis a write and a sync
 * @param storeMillis a write and a read, or {@link #UNTRIED} if there has been no reason to try lately
 */
public record WorkTimes(Map<String, Integer> networkMillis, int diskMillis, int storeMillis) {
    public static final int UNTRIED = -1;
}
