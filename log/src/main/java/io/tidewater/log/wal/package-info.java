/** One node's write-ahead log: checksummed entries in recycled segment files. It knows nothing of partitions. */
package io.tidewater.log.wal;
