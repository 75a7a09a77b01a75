package io.tidewater.derived.resolved;

import io.tidewater.core.Checksums;
import io.tidewater.core.Cut;
import io.tidewater.core.wire.Records;
import io.tidewater.derived.store.Manifest;
import io.tidewater.scan.RowList;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.table.TableDefinition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The object that names a table's saved pieces: this record in Smile, then its big-endian CRC32C. */
record ResolvedManifest(int format, long historyId, List<Entry> pieces) {
    private static final int FORMAT = 1;

    /** @param partials by the storage ID of their view */
    record Entry(ResolvedPiece.Summary summary, Map<Long, Manifest.Entry> partials) {}

    static ResolvedManifest of(long historyId, List<ResolvedPiece> chain) {
        List<Entry> entries = new ArrayList<>();
        for (ResolvedPiece piece :
                chain.stream().takeWhile(ResolvedPiece::isSaved).toList()) {
            RowList list = piece.summary().dead();
            Map<Long, Manifest.Entry> partials = new HashMap<>();
            piece.partials().forEach((view, each) -> partials.put(view, Objects.requireNonNull(each.saved())));
            entries.add(new Entry(
                    piece.summary().with(list.key() == null ? list : list.storedAs(list.key(), false)), partials));
        }
        return new ResolvedManifest(FORMAT, historyId, entries);
    }

    /** Empty if it is damaged, or of another format. */
    static Optional<ResolvedManifest> parse(byte[] bytes) {
        int length = bytes.length - Integer.BYTES;
        return length < 1
                        || Checksums.crc32c(ByteBuffer.wrap(bytes, 0, length))
                                != ByteBuffer.wrap(bytes).getInt(length)
                ? Optional.empty()
                : Optional.of(Records.fromBytes(Arrays.copyOf(bytes, length), ResolvedManifest.class))
                        .filter(manifest -> manifest.format == FORMAT);
    }

    byte[] toBytes() {
        byte[] record = Records.toBytes(this);
        return ByteBuffer.allocate(record.length + Integer.BYTES)
                .put(record)
                .putInt(Checksums.crc32c(record))
                .array();
    }

    Set<String> keys() {
        return pieces.stream()
                .flatMap(entry -> Stream.concat(
                        Stream.ofNullable(entry.summary.dead().key()),
                        entry.partials.values().stream().map(Manifest.Entry::key)))
                .collect(Collectors.toSet());
    }

    /** Its pieces, up to the first whose list is gone or whose rows are another history's. */
    List<ResolvedPiece> chain(TableDefinition table, TableEdits edits, History history, Set<String> storedKeys) {
        List<ResolvedPiece> chain = new ArrayList<>();
        for (Entry entry : pieces) {
            Cut end = entry.summary.to().cut();
            String key = entry.summary.dead().key();
            if ((key != null && !storedKeys.contains(key))
                    || end.schemaVersion() > table.schema().version()
                    || !edits.shares(end.edits(), historyId, history)
                    || !history.sharesSchema(historyId, table.id(), end.schemaVersion())
                    || !Arrays.stream(end.positions()).allMatch(position -> history.shares(historyId, position))) {
                break;
            }
            Map<Long, ResolvedPiece.Partials> partials = new HashMap<>();
            entry.partials.forEach((view, saved) -> {
                if (storedKeys.contains(saved.key())) {
                    partials.put(view, new ResolvedPiece.Partials(null, saved));
                }
            });
            ResolvedBoundary from = chain.isEmpty()
                    ? ResolvedBoundary.startOf(table)
                    : chain.getLast().to();
            chain.add(ResolvedPiece.saved(from, entry.summary, partials));
        }
        return chain;
    }
}
