package io.tidewater.cuts;

import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.stream.Stream;

/** A cut's schema version decides which {@link Deletion}s count at it. This holds that version to what a query's tokens ask for. */
final class CountedDeletions {
    private CountedDeletions() {}

    /** The highest that the tokens' cuts of the table name, or 0. */
    static int versionIn(List<Token> tokens, long tableId) {
        return cutsIn(tokens, tableId).mapToInt(Cut::schemaVersion).max().orElse(0);
    }

    /** The {@linkplain TableDefinition#rankOfDelete rank} of the last DELETE that counts at any of the tokens' cuts, or 0. */
    static int lastIn(List<Token> tokens, TableDefinition table) {
        return cutsIn(tokens, table.id())
                .mapToInt(cut -> table.rankOfDelete(table.deleteCountAt(cut)))
                .max()
                .orElse(0);
    }

    /** Raises a fresh cut to the boundaries of the DELETEs up to its version. Those are durable, and have no row of a later schema. */
    static Cut withAllOfItsVersion(Cut cut, TableDefinition table) {
        for (Deletion deletion : table.deletions().reversed()) {
            if (deletion.schemaVersion() <= cut.schemaVersion()) {
                return cut.join(cut.withPositions(
                        deletion.boundary().stream().mapToLong(Long::longValue).toArray()));
            }
        }
        return cut;
    }

    /** Fails if the cut would show rows that an {@code after} token has seen deleted. */
    static Cuts.Chosen asAskedFor(Cuts.Chosen chosen, TableDefinition table, List<Token> after, List<Token> at) {
        if (table.deletions().isEmpty()) {
            return chosen;
        }
        Cut cut = at.isEmpty() ? chosen.cut() : withoutUnnamed(chosen.cut(), table, at);
        int count = table.deletionsAt(cut).size();
        if (cutsIn(after, table.id())
                .anyMatch(earlier -> table.deletionsAt(earlier).size() > count)) {
            throw at.isEmpty()
                    ? Problem.of(ErrorCode.UNAVAILABLE, "This node had not yet heard of a DELETE in the token")
                            .withRetryAfterMillis(0)
                            .toException()
                    : beyondAt();
        }
        return new Cuts.Chosen(cut, chosen.behind(), chosen.lostStarts());
    }

    /**
     * A write's token names no schema, so its cut was given today's. That must not bring later DELETEs with it. A write beyond a
     * DELETE's boundary may have come before that took effect or after, so the caller must say which is meant.
     */
    private static Cut withoutUnnamed(Cut cut, TableDefinition table, List<Token> at) {
        int named = versionIn(at, table.id());
        for (Deletion deletion : table.deletions()) {
            if (deletion.schemaVersion() <= named) {
                continue;
            }
            if (at.stream()
                    .flatMap(token -> token.marks().stream())
                    .filter(mark -> mark.tableId() == table.id())
                    .anyMatch(mark -> mark.position() > deletion.boundary().get(mark.partition()))) {
                throw unnamed();
            }
            return deletion.countsAt(cut) ? cut.withSchemaVersion(deletion.schemaVersion() - 1) : cut;
        }
        return cut;
    }

    static TidewaterException beyondAt() {
        return new TidewaterException(
                ErrorCode.INVALID_REQUEST,
                "An 'after' or 'since' token has a DELETE or other edit that lies beyond the 'at' cut");
    }

    static TidewaterException unnamed() {
        return new TidewaterException(
                ErrorCode.INVALID_REQUEST,
                "A write's token does not say whether an earlier DELETE or other edit counts. Give 'at' that statement's token too, or a result's cut, or use 'after'");
    }

    private static Stream<Cut> cutsIn(List<Token> tokens, long tableId) {
        return tokens.stream().flatMap(token -> token.cuts().stream()).filter(cut -> cut.tableId() == tableId);
    }
}
