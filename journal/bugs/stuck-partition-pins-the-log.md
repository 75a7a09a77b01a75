# A stuck partition with a large backlog pinned the whole log

**Found by** an independent tester (a model), by reading. It was shown in a unit test, not on running nodes.

**How it would show.** A partition that cannot be sealed, as one without a quorum, holds more than 256 MiB. No segment behind its first record is ever freed, and in the end the node refuses every table's writes.

**Cause.** A straggler's records were moved in one go, so large ones were never moved.

**Fix.** A large replica is moved 2 MiB in a tick. Its own new records, snapshots and durable marks may lie between the moved records, and the move goes on through them.

The first fix began again at each of those, and so moved only a replica that took no records. One that was still written to pinned the log as before.

**Cost.** Its backlog is copied once for each pass of the log.

**Test.** `TrimmerTest`, with the limit lowered. It failed with the first fix.
