package io.tidewater.sim.edits;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A version of the catalog, and the rules that lead to the next. A refused change gives the same version back.
 *
 * @param logs the durable part of each. They are never appended to
 * @param outcomes the end of each committed edit whose reservation is not yet settled in {@code logs}
 */
record Version(
        int number,
        int incarnation,
        List<Log> logs,
        List<Edit> edits,
        Map<Reservation, Long> outcomes,
        List<Removal> removals) {
    /** An ERASE or a retention floor. Both take a key's rows up to a cut from every later read. */
    record Removal(int key, Cut through) {}

    static Version first(int partitions) {
        List<Log> logs = IntStream.range(0, partitions)
                .mapToObj(partition -> new Log(partition, List.of()))
                .toList();
        return new Version(1, 1, logs, List.of(), Map.of(), List.of());
    }

    long editEnd() {
        return edits.isEmpty() ? 0 : edits.getLast().end();
    }

    Cut boundary() {
        return new Cut(logs.stream().map(Log::end).toList(), editEnd());
    }

    Version withSeal(int partition, List<Log.Entry> entries) {
        if (entries.size() <= logs.get(partition).end()) {
            return this;
        }
        List<Log> sealed = new ArrayList<>(logs);
        sealed.set(partition, new Log(partition, entries));
        Map<Reservation, Long> unsettled = new HashMap<>(outcomes);
        unsettled
                .keySet()
                .removeIf(held -> !sealed.get(held.partition()).reservations.containsKey(held));
        return new Version(number + 1, incarnation, sealed, edits, unsettled, removals);
    }

    /** Whether the seals that the edit needs are still to come. They may share its commit. */
    boolean isTooEarlyFor(Edit edit, Bug bug) {
        Reservation reservation = edit.reservation();
        return logs.get(reservation.partition()).end() < reservation.position()
                || (!boundary().includes(edit.basis()) && bug != Bug.COMMIT_BEFORE_BASIS_IS_DURABLE);
    }

    Version withEdit(Edit edit, Bug bug) {
        Reservation reservation = edit.reservation();
        if (isTooEarlyFor(edit, bug)
                || (!logs.get(reservation.partition()).isOpen(reservation) && bug != Bug.COMMIT_WITHOUT_RESERVATION)
                || (outcomes.containsKey(reservation) && bug != Bug.COMMIT_TWICE)
                || (edit.basis().edits() != editEnd() && bug != Bug.COMMIT_OUT_OF_TURN)
                || (edit.removals() != removals.size() && bug != Bug.COMMIT_ACROSS_REMOVAL)) {
            return this;
        }
        Map<Reservation, Long> unsettled = new HashMap<>(outcomes);
        unsettled.put(reservation, edit.end());
        return new Version(number + 1, incarnation, logs, plus(edits, edit), unsettled, removals);
    }

    Version withRemoval(int key) {
        return new Version(
                number + 1, incarnation, logs, edits, outcomes, plus(removals, new Removal(key, boundary())));
    }

    Version restoredAs(int nextIncarnation) {
        return new Version(number + 1, nextIncarnation, logs, edits, outcomes, removals);
    }

    /** Whether neither this version nor a later one names the file. That needs no clock, and holds for an old version too. */
    boolean condemns(Edit.File file, Bug bug) {
        Reservation reservation = file.reservation();
        Log log = logs.get(reservation.partition());
        return (log.end() >= reservation.position() || bug == Bug.COLLECT_BEFORE_RESERVATION_IS_DURABLE)
                && !log.isOpen(reservation)
                && edits.stream().noneMatch(edit -> edit.file().equals(file));
    }

    /** The cut with all that its last edit had read. That is durable, so no leader need be asked again. */
    Cut withBasis(Cut cut) {
        return edits.stream()
                .filter(edit -> edit.end() <= cut.edits())
                .map(Edit::basis)
                .reduce(cut, Cut::union);
    }

    private static <T> List<T> plus(List<T> list, T last) {
        return Stream.concat(list.stream(), Stream.of(last)).toList();
    }
}
