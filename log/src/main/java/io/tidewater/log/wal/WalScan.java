package io.tidewater.log.wal;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads back what earlier runs wrote, up to the first entry that is missing or fails its checksum. A torn or damaged log
 * thus becomes an old one, which the protocol never trusts anyway.
 */
public final class WalScan {
    private static final Logger LOG = LoggerFactory.getLogger(WalScan.class);

    /** Hears the entries in the order that they were written. */
    public interface Visitor {
        void visit(EntryType type, long location, MemorySegment payload);
    }

    private WalScan() {}

    static void run(Disk disk, FilePool pool, Consumer<Segment> adopt, Visitor visitor) {
        List<Segment> found = segments(disk, pool::add);
        long incarnation = found.isEmpty() ? 0 : found.getLast().header.incarnation();
        List<Segment> useless = new ArrayList<>();
        Segment previous = null;
        boolean broken = false;
        for (Segment segment : found) {
            if (previous != null && !broken && !follows(segment, previous)) {
                LOG.warn("The log ends early, at offset {} of segment {}", previous.end, previous.number());
                broken = true;
            }
            if (broken || segment.header.incarnation() != incarnation) {
                useless.add(segment);
                continue;
            }
            // A process that crashed may have left entries that are only in the page cache.
            segment.file.force();
            adopt.accept(segment);
            readEntries(segment, visitor);
            if (previous != null) {
                previous.file.unload();
            }
            previous = segment;
        }
        for (Segment segment : useless) {
            SegmentHeader.erase(segment.file);
            pool.add(segment.file);
        }
    }

    private static boolean follows(Segment segment, Segment previous) {
        return segment.number() == previous.number() + 1 && segment.header.previousEnd() == previous.end;
    }

    private static void readEntries(Segment segment, Visitor visitor) {
        for (EntryType type = segment.validType(segment.end); type != null; type = segment.validType(segment.end)) {
            long location = Wal.location(segment.number(), segment.end);
            int payloadBytes = segment.payloadBytes(segment.end);
            segment.end += Segment.entryBytes(payloadBytes);
            visitor.visit(type, location, segment.payload(location, payloadBytes));
        }
    }

    private static List<Segment> segments(Disk disk, Consumer<SegmentFile> blank) {
        List<Segment> found = new ArrayList<>();
        for (SegmentFile file : disk.existing()) {
            SegmentHeader header = SegmentHeader.read(file.bytes());
            if (header == null) {
                blank.accept(file);
            } else {
                found.add(new Segment(file, header));
            }
        }
        found.sort(Comparator.comparingInt(Segment::number));
        return found;
    }
}
