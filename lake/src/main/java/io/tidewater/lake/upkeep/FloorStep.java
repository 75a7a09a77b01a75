package io.tidewater.lake.upkeep;

import io.tidewater.lake.format.Root;
import io.tidewater.spi.table.TableDefinition;

/**
 * What brings a proposed retention floor into force at one moment for all nodes. It does no I/O.
 *
 * <pre>
 * proposed --ANNOUNCE--> due --ENFORCE--> in force --ADOPT--> rows may leave the files
 * </pre>
 *
 * <p>While a floor is due, a read asks the controller whether it is in force. It is enforced only once every node that holds a
 * lease knows that it is due, so no read that starts afterwards goes without it.
 *
 * <p>With a primary key, the floor must take all of a key's rows so far. Leaders hold back rows of its times while it is due. After
 * CONFIRM they all do, and the floor is extended to the ends of their logs before it is enforced.
 */
enum FloorStep {
    NONE,
    /** The catalog and the controller are at different revisions of the definition. */
    WAIT,
    ANNOUNCE,
    /** Counts a floor that removes nothing, which the controller holds back as it does any. */
    CONFIRM,
    /** The controller holds it back until the announcement has settled. */
    ENFORCE,
    /** A change of retention, or a partition that does not answer, has taken the proposal away. */
    WITHDRAW,
    ADOPT;

    static boolean isUnderWay(Root root) {
        return root.proposal() != null || root.table().floorIsDue();
    }

    /** The catalog gets a definition before the controller publishes it, so only the published one puts a floor in force. */
    static FloorStep next(Root root, TableDefinition published) {
        Root.Proposal proposal = root.proposal();
        if (!isUnderWay(root)) {
            return NONE;
        }
        if (root.table().revision() != published.revision()) {
            return WAIT;
        }
        if (proposal == null) {
            return WITHDRAW;
        }
        if (proposal.isInForceUnder(published)) {
            return ADOPT;
        }
        if (!published.floorIsDue()) {
            return ANNOUNCE;
        }
        return proposal.number() > published.floorCount() + 1 ? CONFIRM : ENFORCE;
    }

    /** The next revision, for a step that changes the definition. */
    TableDefinition appliedTo(TableDefinition table) {
        return table.withFloors(
                table.floorCount() + (this == CONFIRM || this == ENFORCE ? 1 : 0), this == ANNOUNCE || this == CONFIRM);
    }
}
