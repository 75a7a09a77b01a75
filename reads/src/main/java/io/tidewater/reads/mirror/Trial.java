package io.tidewater.reads.mirror;

/** Changes the hubs' rules by the clock, so that one run compares them. */
final class Trial {
    private Trial() {}

    static int way() {
        return (int) (System.currentTimeMillis() / 30_000 % 4);
    }
}
