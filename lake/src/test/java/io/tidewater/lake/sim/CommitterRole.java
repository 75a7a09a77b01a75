package io.tidewater.lake.sim;

import io.tidewater.lake.commit.TableUpdate;
import java.util.function.LongConsumer;

/** Where a sealer sends its changes. */
public interface CommitterRole {
    long NO_ANSWER = -1;

    /** Every call ends in a version against which the change was judged, or in {@link #NO_ANSWER}. */
    void enqueue(TableUpdate change, LongConsumer reply);
}
