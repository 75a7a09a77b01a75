package io.tidewater.sim.edits;

import java.util.List;
import java.util.stream.IntStream;

/** A position in each log, and one among the edits. */
record Cut(List<Integer> logs, long edits) {
    boolean has(Row row) {
        return row.position() <= (row.partition() == Row.EDITS ? edits : logs.get(row.partition()));
    }

    Cut union(Cut other) {
        return new Cut(
                IntStream.range(0, logs.size())
                        .mapToObj(log -> Math.max(logs.get(log), other.logs.get(log)))
                        .toList(),
                Math.max(edits, other.edits));
    }

    boolean includes(Cut other) {
        return union(other).equals(this);
    }
}
