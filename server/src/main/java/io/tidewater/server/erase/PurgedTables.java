package io.tidewater.server.erase;

import io.tidewater.spi.cluster.Member;
import java.util.function.Predicate;

/** The stage {@code erased} of a table that is gone. */
final class PurgedTables {
    private PurgedTables() {}

    /** It blocks, and is empty once no file has a row of the table. */
    static String waitingFor(NodeParts parts, long tableId) {
        String ownFiles = waitingForOwnFiles(parts, tableId);
        if (!ownFiles.isEmpty()) {
            return ownFiles;
        }
        StrayCopies copies = new StrayCopies(parts, tableId, ScrubProtocol.PURGE);
        String inCopies = copies.get();
        if (inCopies.isEmpty()) {
            copies.forget();
        }
        return inCopies;
    }

    /** The same, without the copies that failed statements have left among other tables' files. */
    static String waitingForOwnFiles(NodeParts parts, long tableId) {
        boolean isGone = parts.lake().scrubbing().isGone(tableId);
        // Those that run are asked only at the end.
        String nodes = ask(
                parts,
                ScrubProtocol.Step.SCRUB,
                tableId,
                member -> isGone || !member.state().isRunning());
        if (!nodes.isEmpty() || !isGone) {
            return nodes.isEmpty() ? "its objects to be deleted" : nodes;
        }
        parts.query().derivedStages().deleteFormerPieces(tableId);
        return ask(parts, ScrubProtocol.Step.UNCACHE, tableId, _ -> true);
    }

    private static String ask(NodeParts parts, ScrubProtocol.Step step, long tableId, Predicate<Member> whom) {
        return ScrubProtocol.describe(ScrubProtocol.ask(
                parts.node().peers(),
                ScrubProtocol.holders(parts.cluster().state()).filter(whom),
                new ScrubProtocol.Request(step, tableId, ScrubProtocol.PURGE)));
    }
}
