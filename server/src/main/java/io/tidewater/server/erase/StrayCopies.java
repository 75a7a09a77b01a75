package io.tidewater.server.erase;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.CopyNote;
import io.tidewater.spi.table.StagingTables;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Sees the files deleted into which failed statements had copied a table's rows. They lie among another table's objects, so that one is
 * scrubbed too. One thread at a time calls it, and calls block.
 */
final class StrayCopies implements Supplier<String> {
    private final NodeParts parts;
    private final List<CopyNote> notes;
    private final Deque<CopyNote> left;

    /** Tells this pass from others at each table's committer. */
    private final int pass;

    private boolean isStoreClean;

    /** The statements that had not heard of the ERASE must have ended. */
    StrayCopies(NodeParts parts, long tableId, int erasure) {
        this.parts = parts;
        // A purged table gets no more notes, so all who wait for it, however briefly, can share one pass.
        this.pass = erasure == ScrubProtocol.PURGE
                ? Math.floorMod(tableId, ScrubProtocol.PURGE)
                : ThreadLocalRandom.current().nextInt(ScrubProtocol.PURGE);
        this.notes = parts.lake().scrubbing().copiesBefore(tableId, erasure);
        this.left = new ArrayDeque<>(notes);
    }

    /** Does what it can, and says what it waits for. That is empty once it is done. */
    @Override
    public String get() {
        for (CopyNote note = left.peek(); note != null; note = left.peek()) {
            String waiting = waitingFor(note);
            if (!waiting.isEmpty()) {
                return "the files of a failed statement that had copied the rows: " + waiting;
            }
            CopyNote done = note;
            left.removeIf(other -> other.targetId() == done.targetId() && other.isNewTable() == done.isNewTable());
            isStoreClean = false;
        }
        return "";
    }

    private String waitingFor(CopyNote note) {
        TablePlacement target = parts.cluster().state().tables().get(note.targetId());
        if (target == null) {
            try {
                return PurgedTables.waitingForOwnFiles(parts, note.targetId());
            } catch (TidewaterException e) {
                if (e.code() != ErrorCode.NOT_FOUND) {
                    throw e;
                }
                return "";
            }
        }
        if (note.isNewTable()) {
            return StagingTables.isStaging(target.definition()) ? "its unfinished table to be erased" : "";
        }
        String inStore = isStoreClean
                ? ""
                : ask(ScrubProtocol.Step.STRAYS, note, member -> member.id().equals(target.committer()));
        isStoreClean = inStore.isEmpty()
                && ScrubProtocol.holders(parts.cluster().state())
                        .anyMatch(member -> member.id().equals(target.committer()));
        return isStoreClean
                ? ask(ScrubProtocol.Step.UNCACHE, note, _ -> true)
                : inStore.isEmpty() ? "its table to get a committer" : inStore;
    }

    private String ask(ScrubProtocol.Step step, CopyNote note, Predicate<Member> whom) {
        return ScrubProtocol.describe(ScrubProtocol.ask(
                parts.node().peers(),
                ScrubProtocol.holders(parts.cluster().state()).filter(whom),
                new ScrubProtocol.Request(step, note.targetId(), pass)));
    }

    /** Once no node can write such a file any more. */
    void forget() {
        parts.lake().scrubbing().deleteNotes(notes);
    }
}
