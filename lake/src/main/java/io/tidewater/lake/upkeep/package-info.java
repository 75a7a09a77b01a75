/** Compaction, retention, checkpoints and garbage collection. A table's committer directs them. */
package io.tidewater.lake.upkeep;
