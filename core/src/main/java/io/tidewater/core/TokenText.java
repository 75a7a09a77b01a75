package io.tidewater.core;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The text of a token: URL-safe base64, without padding, of these bytes.
 *
 * <pre>
 * u8 version (1)
 * varint marks,  each: i64 table, varint partition, position
 * varint cuts,   each: i64 table, varint schema version, i64 retention floor, varint partitions, position...
 * if any cut has floors, or flags follow, for each cut: varint floors, each: i64 time, a position for each partition
 * unless it is 0, u8 flags: 1 if last rows follow, 2 if the token only covers its rows, 4 if histories follow, 8 and 16 if edits do
 * for each start record among the marks and cuts: the position of its last row, or its own if not known
 * until all marks and cuts have their history: varint how many of them in a row, i64 history ID
 * with flag 8, varint tables with edits, each: i64 table, varint the highest count among its cuts
 * with flag 16, which says that a table's cuts differ in that, for each cut: varint edits
 * u32 CRC32C of all before it
 * </pre>
 *
 * A position is two varints: epoch and index. Fixed-size numbers are big-endian. The single retention floor applies to the
 * whole cut. Only earlier releases set it to anything but the least number.
 */
final class TokenText {
    private static final int VERSION = 1;
    private static final int HAS_LAST_ROWS = 1;
    private static final int ONLY_COVERS = 2;
    private static final int HAS_HISTORIES = 4;
    private static final int HAS_EDITS = 8;

    /** The Java client of release 0.5.0 passes on only the counts by table. */
    private static final int HAS_EDITS_BY_CUT = 16;

    private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

    private TokenText() {}

    static byte[] toBytes(Token token) {
        List<Long> lastRows = token.content().lastRows();
        List<Long> histories = token.content().histories();
        Map<Long, Integer> edits = editsByTable(token.cuts());
        boolean editsDiffer = !edits.isEmpty()
                && token.cuts().stream().anyMatch(cut -> cut.edits() != edits.getOrDefault(cut.tableId(), 0));
        int flags = (lastRows.isEmpty() ? 0 : HAS_LAST_ROWS)
                | (token.onlyCovers() ? ONLY_COVERS : 0)
                | (histories.isEmpty() ? 0 : HAS_HISTORIES)
                | (edits.isEmpty() ? 0 : HAS_EDITS)
                | (editsDiffer ? HAS_EDITS_BY_CUT : 0);
        boolean hasFloors = false;
        int cutBytes = 0;
        for (Cut cut : token.cuts()) {
            hasFloors |= !cut.floors().isEmpty();
            cutBytes +=
                    (32 + 10 * cut.partitionCount()) * (1 + cut.floors().all().size());
        }
        ByteBuffer out = ByteBuffer.allocate(24
                + 32 * token.marks().size()
                + cutBytes
                + 10 * lastRows.size()
                + 13 * histories.size()
                + (edits.isEmpty() ? 0 : 18 * token.cuts().size()));
        out.put((byte) VERSION);
        putVarint(out, token.marks().size());
        for (Token.Mark mark : token.marks()) {
            out.putLong(mark.tableId());
            putVarint(out, mark.partition());
            putPosition(out, mark.position());
        }
        putVarint(out, token.cuts().size());
        for (Cut cut : token.cuts()) {
            out.putLong(cut.tableId());
            putVarint(out, cut.schemaVersion());
            out.putLong(Floors.NO_TIME);
            putVarint(out, cut.partitionCount());
            putPositions(out, cut.positions());
        }
        // They come last, where clients of earlier releases do not look.
        if (hasFloors || flags != 0) {
            for (Cut cut : token.cuts()) {
                putVarint(out, cut.floors().all().size());
                cut.floors()
                        .all()
                        .forEach(floor -> putPositions(
                                out.putLong(floor.time()), Arrays.copyOf(floor.through(), cut.partitionCount())));
            }
        }
        if (flags != 0) {
            out.put((byte) flags);
        }
        List<Token.Mark> starts = lastRows.isEmpty() ? List.of() : token.starts();
        for (int index = 0; index < starts.size(); index++) {
            long row = lastRows.get(index);
            putPosition(out, row == Token.UNKNOWN ? starts.get(index).position() : row);
        }
        putHistories(out, histories);
        if (!edits.isEmpty()) {
            putVarint(out, edits.size());
            edits.forEach((tableId, count) -> putVarint(out.putLong(tableId), count));
        }
        if (editsDiffer) {
            token.cuts().forEach(cut -> putVarint(out, cut.edits()));
        }
        out.putInt(checksum(out.array(), out.position()));
        return Arrays.copyOf(out.array(), out.position());
    }

    private static Map<Long, Integer> editsByTable(List<Cut> cuts) {
        Map<Long, Integer> counts = new TreeMap<>();
        for (Cut cut : cuts) {
            if (cut.edits() > 0) {
                counts.merge(cut.tableId(), cut.edits(), Math::max);
            }
        }
        return counts;
    }

    static String spell(byte[] bytes) {
        return BASE64.encodeToString(bytes);
    }

    static Token decode(String text) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            // Base64 ignores the spare bits of its last character, so a change there needs its own check.
            if (!spell(bytes).equals(text)) {
                throw new IllegalArgumentException("its last character is wrong");
            }
            return fromBytes(bytes);
        } catch (IllegalArgumentException e) {
            throw damaged(e);
        }
    }

    static Token fromBytes(byte[] bytes) {
        try {
            int length = bytes.length - Integer.BYTES;
            if (length < 1 || ByteBuffer.wrap(bytes).getInt(length) != checksum(bytes, length)) {
                throw new IllegalArgumentException("its checksum does not match");
            }
            return read(ByteBuffer.wrap(bytes, 0, length));
        } catch (IllegalArgumentException | BufferUnderflowException e) {
            throw damaged(e);
        }
    }

    private static TidewaterException damaged(RuntimeException cause) {
        return new TidewaterException(
                ErrorCode.INVALID_TOKEN, "The token is damaged or cut short; pass it on exactly as received", cause);
    }

    private static Token read(ByteBuffer in) {
        if (in.get() != VERSION) {
            throw new TidewaterException(ErrorCode.INVALID_TOKEN, "The token comes from a newer release");
        }
        List<Token.Mark> marks = new ArrayList<>();
        for (long left = varint(in, in.remaining()); left > 0; left--) {
            marks.add(new Token.Mark(in.getLong(), (int) varint(in, Integer.MAX_VALUE), position(in)));
        }
        List<Cut> cuts = new ArrayList<>();
        for (long left = varint(in, in.remaining()); left > 0; left--) {
            long tableId = in.getLong();
            int schemaVersion = (int) varint(in, Integer.MAX_VALUE);
            long wholeFloor = in.getLong();
            long[] positions = positions(in, (int) varint(in, in.remaining()));
            cuts.add(new Cut(tableId, positions, schemaVersion, Floors.of(wholeFloor, positions)));
        }
        if (in.hasRemaining()) {
            cuts.replaceAll(cut -> withFloors(cut, in));
        }
        int flags = in.hasRemaining() ? in.get() : 0;
        Token bare = new Token(marks, cuts);
        Token token = (flags & ONLY_COVERS) == 0 ? bare : bare.asCovering();
        if ((flags & HAS_LAST_ROWS) != 0) {
            token = token.withLastRows(
                    token.starts().stream().map(start -> lastRow(start, in)).toList());
        }
        if ((flags & HAS_HISTORIES) != 0) {
            token = token.inHistories(histories(in, marks.size() + cuts.size()));
        }
        if ((flags & HAS_EDITS) != 0) {
            Map<Long, Integer> edits = readEdits(in);
            token = token.mapCuts(cut -> cut.withEdits(edits.getOrDefault(cut.tableId(), 0)));
        }
        return (flags & HAS_EDITS_BY_CUT) == 0
                ? token
                : token.mapCuts(cut -> cut.withEdits((int) varint(in, Integer.MAX_VALUE)));
    }

    private static void putHistories(ByteBuffer out, List<Long> histories) {
        int first = 0;
        for (int next = 1; next <= histories.size(); next++) {
            if (next == histories.size() || !histories.get(next).equals(histories.get(first))) {
                putVarint(out, next - first);
                out.putLong(histories.get(first));
                first = next;
            }
        }
    }

    private static List<Long> histories(ByteBuffer in, int count) {
        List<Long> histories = new ArrayList<>(count);
        while (histories.size() < count) {
            histories.addAll(Collections.nCopies((int) varint(in, count - histories.size()), in.getLong()));
        }
        return histories;
    }

    private static Map<Long, Integer> readEdits(ByteBuffer in) {
        Map<Long, Integer> counts = new HashMap<>();
        for (long left = varint(in, in.remaining()); left > 0; left--) {
            counts.put(in.getLong(), (int) varint(in, Integer.MAX_VALUE));
        }
        return counts;
    }

    private static long lastRow(Token.Mark start, ByteBuffer in) {
        long row = position(in);
        return row < start.position() ? row : Token.UNKNOWN;
    }

    private static Cut withFloors(Cut cut, ByteBuffer in) {
        Floors floors = Floors.NONE;
        for (long left = varint(in, Floors.MAX_COUNT); left > 0; left--) {
            floors = floors.plus(Floors.of(in.getLong(), positions(in, cut.partitionCount())));
        }
        return new Cut(cut.tableId(), cut.positions(), cut.schemaVersion(), floors);
    }

    private static int checksum(byte[] bytes, int length) {
        return Checksums.crc32c(ByteBuffer.wrap(bytes, 0, length));
    }

    private static void putPositions(ByteBuffer out, long[] positions) {
        for (long position : positions) {
            putPosition(out, position);
        }
    }

    private static long[] positions(ByteBuffer in, int count) {
        long[] positions = new long[count];
        Arrays.setAll(positions, _ -> position(in));
        return positions;
    }

    private static void putPosition(ByteBuffer out, long position) {
        putVarint(out, Position.epoch(position));
        putVarint(out, Position.index(position));
    }

    private static long position(ByteBuffer in) {
        return Position.of((int) varint(in, Integer.MAX_VALUE), varint(in, 0xFFFF_FFFFL));
    }

    private static void putVarint(ByteBuffer out, long value) {
        long rest = value;
        for (; rest >= 0x80; rest >>>= 7) {
            out.put((byte) (rest | 0x80));
        }
        out.put((byte) rest);
    }

    private static long varint(ByteBuffer in, long max) {
        long value = 0;
        for (int shift = 0; shift < 35; shift += 7) {
            byte next = in.get();
            value |= (next & 0x7FL) << shift;
            if (next >= 0 && value <= max) {
                return value;
            }
        }
        throw new IllegalArgumentException("a number is out of range");
    }
}
