# A stuck partition with a large backlog pinned the whole log

**Found by** an independent tester (a model), by reading. It was shown in a unit test, not on running nodes.

**How it would show.** A partition that cannot be sealed, as one without a quorum, holds more than 256 MiB. No segment behind its first record is ever freed, and in the end the node refuses every table's writes.

**Cause.** A straggler's records were moved in one go, so large ones were never moved.

**Fix.** A large replica that takes no new records is moved 2 MiB in a tick. The format already allowed other partitions' entries between moved records. A new record, snapshot or durable mark of its own ends the attempt.

**Cost.** Its backlog is copied once for each pass of the log. A partition that is still written to and never sealed pins the log as before.

**Test.** `TrimmerTest`, with the limit lowered.
