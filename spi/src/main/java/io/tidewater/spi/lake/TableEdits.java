package io.tidewater.spi.lake;

import io.tidewater.core.Since;
import io.tidewater.core.Token;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.StoredObject;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one version of the catalog has of a table's edits. Its changes are decided here, without I/O.
 *
 * @param pending the next edit, if that waits to take its sequence. No other can come before it is committed or dropped
 * @param announced so many are known to be announced, which is noted here before any is acknowledged. A read that cannot ask takes these
 * @param eras one for each history in which edits were committed, oldest first
 */
@Since(Edit.LEVEL)
public record TableEdits(EditLog log, @Nullable Pending pending, int announced, List<Era> eras) {
    public static final TableEdits NONE = new TableEdits(EditLog.EMPTY, null, 0, List.of());

    /**
     * @param next the log with the edit
     * @param incarnation of the cluster that proposed it. No other takes its sequence
     * @param files those with the rows that it adds
     * @param floorCount the table's when it began to read
     */
    public record Pending(EditLog next, long incarnation, List<AddedFile> files, long floorCount) {
        public Edit edit() {
            return next.recent().getLast();
        }
    }

    /** @param day that of all its rows, or {@link ParquetFiles#OTHER_DAYS} */
    public record AddedFile(DataFile file, int day) {}

    /** The edits from {@code first} on were committed in this history. */
    public record Era(long historyId, int first) {}

    /** What is to become of a proposed edit. */
    public enum Verdict {
        /** It becomes the pending one. */
        HOLD,
        COMMIT,
        DROP,
        /** It is committed, and every read has it. */
        ANNOUNCED
    }

    /** A request to the committer, which is safe to repeat. */
    public record Change(Pending proposed, Verdict verdict, long historyId) {}

    public int count() {
        return log.count();
    }

    /** Null if the change is refused, as it is when it has been made already. */
    public @Nullable TableEdits after(Change change) {
        Pending proposed = change.proposed;
        boolean isPending =
                pending != null && pending.edit().id() == proposed.edit().id();
        boolean isNext = pending == null && proposed.next.count() == count() + 1;
        Pending ready = isPending ? pending : isNext && proposed.edit().origin() == null ? proposed : null;
        return switch (change.verdict) {
            case HOLD -> isNext ? new TableEdits(log, proposed, announced, eras) : null;
            case COMMIT ->
                ready == null ? null : new TableEdits(ready.next, null, announced, erasWith(change.historyId));
            case DROP -> isPending ? new TableEdits(log, null, announced, eras) : null;
            case ANNOUNCED ->
                announced < proposed.next.count() && proposed.next.count() <= count()
                        ? new TableEdits(log, pending, proposed.next.count(), eras)
                        : null;
        };
    }

    /** The files that wait for their edit's commit. */
    public List<AddedFile> pendingFiles() {
        return pending == null ? List.of() : pending.files;
    }

    private List<Era> erasWith(long historyId) {
        return !eras.isEmpty() && eras.getLast().historyId == historyId
                ? eras
                : Stream.concat(eras.stream(), Stream.of(new Era(historyId, count() + 1)))
                        .toList();
    }

    /** Whether the first so many edits of some history are those that this table has. A restore gives the later numbers out again. */
    public boolean shares(int count, long historyId, History history) {
        if (count == 0 || count > count()) {
            return count == 0;
        }
        long madeIn = eras.reversed().stream()
                .filter(era -> era.first <= count)
                .findFirst()
                .orElseThrow()
                .historyId;
        List<Long> line = history.ancestors().stream().map(History.Ancestor::id).toList();
        return historyId == history.id()
                || historyId == Token.NO_HISTORY
                || historyId == madeIn
                || (line.contains(madeIn) && line.indexOf(madeIn) < line.indexOf(historyId));
    }

    /** Gives every object that they need, some more than once. */
    public void forEachObject(EditLog.Pages pages, Consumer<StoredObject> action) {
        (pending == null ? log : pending.next).forEachObject(pages, action);
    }
}
