package io.tidewater.spi.lake;

/**
 * Says that a statement has begun to write files of one table from the rows of another. It is an empty object in the source's folder, which
 * the statement deletes once it has committed. So an ERASE of the source finds the files of those that have failed, even if their node has died.
 *
 * @param erasure the source's latest ERASE that the statement had heard of
 * @param isNewTable whether it fills a staging table. Such a note is left, since the table's name says that it has succeeded
 */
public record CopyNote(long sourceId, int erasure, long targetId, boolean isNewTable, long nonce) {}
