package io.tidewater.objects.policy;

import io.tidewater.spi.task.Threads;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Growing pauses for requests that are sent only once, by key. Their callers read back and try again, each in a loop of its own,
 * so the count of errors must outlive a call. Any thread may call.
 */
public final class KeyBackoff {
    private static final int MAX_KEYS = 4_096;

    /** The last pause for each key whose latest answer was an error. Guarded by this. */
    private final SequencedMap<String, Long> pausesMillis = new LinkedHashMap<>();

    /** Pauses after an error, and returns whether errors have lasted so long that the pause has stopped growing. */
    public boolean pauseAfterError(String key) {
        long millis = nextPauseMillis(key);
        Threads.backOff(millis);
        return millis == StorePolicy.MAX_BACKOFF_MILLIS;
    }

    public synchronized void reset(String key) {
        pausesMillis.remove(key);
    }

    private synchronized long nextPauseMillis(String key) {
        Long last = pausesMillis.remove(key);
        long millis =
                last == null ? StorePolicy.FIRST_BACKOFF_MILLIS : Math.min(2 * last, StorePolicy.MAX_BACKOFF_MILLIS);
        pausesMillis.put(key, millis);
        if (pausesMillis.size() > MAX_KEYS) {
            pausesMillis.pollFirstEntry();
        }
        return millis;
    }
}
