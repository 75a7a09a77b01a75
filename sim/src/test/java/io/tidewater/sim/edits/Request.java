package io.tidewater.sim.edits;

/** @param id stands for the checksum of the statement and its parameters */
record Request(int id, int producer, int sequence, int generation, Statement statement) {}
