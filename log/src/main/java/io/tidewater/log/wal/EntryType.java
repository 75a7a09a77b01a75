package io.tidewater.log.wal;

/** What an entry holds. The stored code is the ordinal plus one, so add new types at the end. */
public enum EntryType {
    /** The next record of a partition. It replaces any with the same or a higher number. */
    RECORD,
    /** A copy of a record from an old segment. It takes effect with the snapshot that follows its group. */
    MOVED_RECORD,
    /** A partition's state, which stands in for the records that have been trimmed. */
    SNAPSHOT,
    /** How far a partition is durable. Losing one does no harm. */
    DURABLE_NOTE,
    /** Where some earlier records of a partition lie. Losing one only costs memory. */
    INDEX_PAGE,
    /** Some of a partition's producers. It replaces earlier ones, as far as their ranges overlap. */
    PRODUCER_PAGE,
    /** How much of the reserve for light users the node has admitted. Without one, all that it holds there counts. */
    RESERVE_NOTE
}
