# One slow clock erased a dropped table at once

**Found by** the fault checker, and shown again after the first fix by an independent tester (a model), on histories of requests.

**How it showed.** A node whose clock was 90 days behind took a `DROP TABLE` while its packets to the other nodes were lost for two seconds.
`kept_until` lay in the past, and the table was erased within a minute.

**Cause.** The first fix took the middle of the clocks that answered, however few they were. With only the node's own, that one decided.
Two slow clocks of five, with two other nodes down, did the same without any timing.

**Fix.** A drop is timed by the earliest moment that a majority of the clocks asked (up to five) are known not to have passed, so a
clock that does not answer counts as a late one. If no majority answers, the drop still goes through, marked as unconfirmed. Such a table is never erased.
The node that looks for expired tables later reads a majority, and gives the table its whole time from then on.
Refusing the drop would have been simpler, but the controller's quorum is not a majority of all nodes, so it would have refused statements that work today.

**Cost.** A table can be kept longer than `catalog.undrop_time`. Until it is confirmed, `system.dropped_tables` shows the one node's times, and `dropped_at` stays that node's.
The stored definition has one more field, which earlier releases' records lack and which then reads as confirmed.

**Tests.** `ClocksTest.aMinorityOfClocksSetsNoTime` and `UpkeepTest.aDropThatOneClockHasTimedIsKeptForItsWholeTime`.
