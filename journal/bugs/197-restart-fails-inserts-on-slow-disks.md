# A rolling restart failed INSERTs on slow disks

**Found by** an independent tester (a model), on crowds and large clusters.

**How it showed.** With syncs of 400 ms, each planned stop failed a few INSERTs with outcome `unknown`. They were all in the table, and have no producer to ask about.

**Cause.** An outgoing leader gave the writes in hand 300 ms, and the forwarding node waited 1 s for its answer.

**Fix.** An outgoing leader finishes them for as long as it has a quorum, up to 5 s, and its successor waits (see [111](111-handover-on-a-slow-link.md)). The forwarding node waits 6 s for a leader that still runs.

The tester's script later reported one acknowledged row missing, in one of its runs. It reads without a token just after its last `accepted` write, which takes 400 ms to replicate. With no restart at all, the same ending
missed `accepted` rows in 6 of 64 turns, and had them all 1.5 s later. Six runs with restarts and a second read missed nothing. So the script is at fault, though which row that one run missed was not recorded.

**Cost.** A move pauses its partition for as long as the last write takes. If the followers answer pings but cannot write, that is the whole 5 s.

**Test.** `SlowHandoverTest.aWriteThatTakesOverHalfASecondIsStillAnswered`.
