package io.tidewater.standin;

import java.io.Closeable;
import java.io.IOException;

/** A request that has been received whole, and has had no effect yet. A fault may put time between the two. */
interface Action extends Closeable {
    Reply apply() throws IOException;

    /** Frees what was received, whether or not it was applied. */
    @Override
    default void close() throws IOException {}

    static Action owning(Closeable received, Action action) {
        return new Action() {
            @Override
            public Reply apply() throws IOException {
                return action.apply();
            }

            @Override
            public void close() throws IOException {
                received.close();
            }
        };
    }
}
