# A rolling restart failed INSERTs on slow disks

**Found by** an independent tester (a model), on crowds and large clusters.

**How it showed.** With syncs of 400 ms, each planned stop failed a few INSERTs with outcome `unknown`. They were all in the table, and have no producer to ask about.

**Cause.** An outgoing leader gave the writes in hand 300 ms, and the forwarding node waited 1 s for its answer.

**Fix.** An outgoing leader finishes them for as long as it has a quorum, up to 5 s, and its successor waits (see [111](111-handover-on-a-slow-link.md)). The forwarding node waits 6 s for a leader that still runs.

**Cost.** A move pauses its partition for as long as the last write takes. If the followers answer pings but cannot write, that is the whole 5 s.

**Test.** `SlowHandoverTest.aWriteThatTakesOverHalfASecondIsStillAnswered`.
