package io.tidewater.sim.edits;

import java.util.List;
import java.util.Optional;

/** What a partition's leader decides about batches, reservations and status calls. */
record Leader(Log log, Bug bug) {
    /** A final answer. A request that has none yet is asked again. */
    record Answer(boolean isWritten, long editEnd, int nextSequence, int generation) {}

    Optional<Answer> findWritten(Request request) {
        return log.written(request.producer()).stream()
                .filter(written -> written.request().equals(request))
                .findFirst()
                .map(written -> answer(request, true, written.editEnd()));
    }

    void write(Request request, Values values) {
        if (isNext(request)
                && (log.reservationOf(request.producer()).isEmpty() || bug == Bug.BATCH_IGNORES_RESERVATION)) {
            log.append(new Log.Batch(request, values));
        }
    }

    /** A retry joins the reservation of its original. */
    Optional<Reservation> reserve(Request request) {
        if (isNext(request) && log.reservationOf(request.producer()).isEmpty()) {
            log.append(new Log.Reserve(request));
        }
        return log.reservationOf(request.producer())
                .filter(held -> held.request().equals(request) && log.isOpen(held));
    }

    void close(Reservation reservation) {
        if (log.isOpen(reservation)) {
            log.append(new Log.Close(reservation));
        }
    }

    /** Any version will do, however old: one that has the edit or the close has the last word. */
    void settle(Version version) {
        Log durable = version.logs().get(log.partition);
        for (Reservation held : List.copyOf(log.reservations.keySet())) {
            if (version.outcomes().containsKey(held)) {
                log.append(new Log.Settle(held, version.outcomes().get(held)));
            } else if ((bug == Bug.SETTLE_BEFORE_CLOSE_IS_DURABLE ? log : durable)
                    .reservations.getOrDefault(held, false)) {
                log.append(new Log.Settle(held, 0));
            }
        }
    }

    Optional<Answer> status(Request request, Version version) {
        Optional<Answer> written = findWritten(request);
        Optional<Reservation> held = log.reservationOf(request.producer());
        if (written.isPresent() || (held.isPresent() && bug != Bug.STATUS_IGNORES_RESERVATION)) {
            held.filter(_ -> written.isEmpty()).ifPresent(this::close);
            return written;
        }
        if (log.generation(request.producer()) <= request.generation()) {
            log.append(new Log.Fence(request.producer(), request.generation() + 1));
        }
        return version.logs().get(log.partition).generation(request.producer()) > request.generation()
                ? Optional.of(answer(request, false, 0))
                : Optional.empty();
    }

    private boolean isNext(Request request) {
        return request.generation() >= log.generation(request.producer())
                && request.sequence() == log.written(request.producer()).size();
    }

    private Answer answer(Request request, boolean isWritten, long editEnd) {
        return new Answer(
                isWritten,
                editEnd,
                log.written(request.producer()).size(),
                Math.max(request.generation(), log.generation(request.producer())));
    }
}
