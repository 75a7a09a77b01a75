# A delayed write landed after `not_written`

**Found by** an independent tester (a model), on histories with restores. The manual had it as a limit.

**How it showed.** During a store outage, a status call said `not_written`, and the client sent the rows under another producer. All disks were lost. The first attempt then reached the restored cluster, and the row was there twice.

**Cause.** The fence was only replicated. Both cures were the caller's to choose: to name the `incarnation`, or to ask for `durable`.

**Fix.** A call that names neither an incarnation nor a level says `not_written` only behind a durable fence. A leader that knows the store to be down refuses before it fences, so a plain retry of the batch still works.
One that finds out later names the new generation in its refusal. The node that was called checks the fence's level too, so this holds under a leader of the last release. Java's `Table.status` used to ask for `replicated`, and now names no level.

The router between nodes repeats any `UNAVAILABLE` until the deadline, and would have reported the leader as unreachable. A refusal that names the next sequence is now passed on at once.

**Cost.** Such a call cannot free a sequence during an outage, and on a slow store it waits for an upload and a commit. `written`, opening a producer, and the Java and Python producers are unchanged.

**Tests.** `RetriesTest.aCallerThatNamesNoIncarnationHearsNotWrittenOnlyBehindADurableFence`. After each restore, `check` sends again the last batch that such a call has fenced, whatever level the answer named.
