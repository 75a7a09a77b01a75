package io.tidewater.bench.peak;

/** What is kept of a result: its rows, and the totals of its second and third columns. */
record Answer(long rows, long wattHours, long readings) {
    static final Answer EMPTY = new Answer(0, 0, 0);

    Answer plusRow(long moreWattHours, long moreReadings) {
        return new Answer(rows + 1, wattHours + moreWattHours, readings + moreReadings);
    }
}
