package io.tidewater.log.protocol;

import io.tidewater.core.ProducerNames;
import io.tidewater.log.protocol.Leadership.Writer;
import io.tidewater.log.replica.LogRecord;
import io.tidewater.log.replica.LogRecord.Origin;
import io.tidewater.log.replica.ProducerStateEntry;
import io.tidewater.spi.log.Tenure;
import java.util.List;
import java.util.stream.IntStream;

/**
 * All the {@link Tenure}s of one producer, which say which of its generations wrote each batch. Its own state has only
 * the latest, so the leader first copies them to numbered pages. Each such page is stored as a producer that never
 * writes: it is spilled, replicated and sealed as any other, and needs no memory while idle. Its next sequence is the
 * one at which its tenures end.
 */
record TenureArchive(Leadership leadership, String name, ProducerStateEntry producer) {
    /** The tenure that wrote a sequence. It is mixed only if a release up to 0.4.0 had already merged it. */
    Tenure tenureOf(long sequence) {
        Tenure latest = producer.tenureOf(sequence);
        if (!latest.mixed()) {
            return latest;
        }
        ProducerStateEntry page = page(firstPageBeyond(sequence));
        return page.nextSequence() == 0 ? latest : page.tenureOf(sequence);
    }

    /** To call before a record of the producer is appended. False if the disk is full. */
    boolean makeRoomFor(Origin origin, long incarnation) {
        List<Tenure> tenures = producer.tenures();
        if (tenures.size() <= Tenure.PER_PAGE || !producer.beginsTenure(origin, incarnation)) {
            return true;
        }
        long number = firstPageBeyond(Long.MAX_VALUE);
        long archivedEnd = number == 0 ? 0 : page(number - 1).nextSequence();
        List<Tenure> closed = IntStream.range(0, tenures.size() - 1)
                .filter(at -> tenures.get(at + 1).firstSequence() > archivedEnd)
                .mapToObj(tenures::get)
                .toList();
        return closed.size() < Tenure.PER_PAGE
                || append(number, closed, tenures.getLast().firstSequence());
    }

    private boolean append(long number, List<Tenure> tenures, long endSequence) {
        Origin origin =
                new Origin(nameOf(number), endSequence, tenures.getLast().generation(), 0);
        long position = leadership.partition.replica.last().position();
        if (!leadership.append(LogRecord.Kind.TENURES, position, origin, LogRecord.bodyOf(tenures))) {
            return false;
        }
        Writer page = leadership.writer(origin.producer());
        page.producer.archived(origin, tenures);
        page.lastRecord = leadership.partition.replica.lastNumber();
        return true;
    }

    /** The first page that ends after a sequence, or else the first that does not exist. Their count is stored nowhere. */
    private long firstPageBeyond(long sequence) {
        long low = 0;
        long high = 0;
        while (!isBeyond(high, sequence)) {
            low = high + 1;
            high = 2 * low;
        }
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (isBeyond(middle, sequence)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private boolean isBeyond(long number, long sequence) {
        long end = page(number).nextSequence();
        return end == 0 || end > sequence;
    }

    private ProducerStateEntry page(long number) {
        String pageName = nameOf(number);
        Writer page = leadership.writer(pageName);
        leadership.forgetIfIdle(pageName, page);
        return page.producer;
    }

    /** No client's producer has two separators. */
    private String nameOf(long number) {
        return name + ProducerNames.SEPARATOR + ProducerNames.SEPARATOR + number;
    }
}
