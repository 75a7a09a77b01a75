# A committer that restarted in its term vouched without fencing

**Found by** a developer (a model), by reading, and then shown by a test.

**How it would show.** A `stale_ok` read in a store outage lacks durable rows of a silent partition.

**Cause.** A committer [fences its predecessors](stale-read-lacked-durable-rows.md) by writing its term into the pointer. After a quick restart the pointer had that term already, so it wrote nothing,
and a PUT from its earlier run could still land after it had vouched for the version before.

**Fix.** A committer that finds its own term there, and has not committed in this run, commits a version without changes.

**Options.** Writing the pointer again keeps its bytes, and so its ETag. A run's ID in the pointer would be a new format. A new term at each restart needs the controller to change every table's placement.

**Cost.** One small commit for each table whose committer restarts and keeps its term.

**Test.** `VersionTrackerTest.norCanThatOfItsOwnEarlierRunInTheSameTerm`.
