package io.tidewater.spi.table;

/**
 * An object in the store that a table's definition or its edits name. Nothing can make it again, and its content never changes.
 *
 * @param checksum its CRC32C
 */
public record StoredObject(String key, int sizeBytes, int checksum) {}
