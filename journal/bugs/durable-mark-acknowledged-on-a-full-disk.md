# A replica vouched for a durable mark that its full disk had not taken

**Found by** an independent tester (a model), by reading. It was not shown on running nodes.

**How it would show.** A batch is called `durable` once a majority has fsynced that mark. If one of them had no room for it and then restarted, a leader elected in a store outage could call the batch `replicated` again.

**Cause.** The note was skipped on a full disk, but the replica answered with what it knew in memory.

**Fix.** Leader and followers vote with what they have written down. The leader tries its own note again each tick, and sends the mark again to a follower that answers with less.

**Cost.** While a majority's disks have no room for 40 bytes, `durable` waits. A follower that answers an earlier mark late is sent the latest once more.

**Test.** `DurableNoteTest`, for the replica's part. No test covers the sending again.
