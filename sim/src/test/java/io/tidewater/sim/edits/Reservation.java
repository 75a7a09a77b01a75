package io.tidewater.sim.edits;

/** An edit's hold on its producer's next sequence. The position of its record names it for good. */
record Reservation(int partition, int position, Request request) {}
