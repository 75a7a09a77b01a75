# Native producers that froze in mid-write ended the node

**Found by.** An independent tester (a model), on limits and guards.

**How it showed.** About 55 producers stopped after 10 MB of a frame. They stayed for ever, and the log's next buffer could not be allocated.

**Cause.** `FrameReader` had neither a budget nor a time limit for unfinished frames.

**Fix.** Clients' unfinished frames share `ClientBuffers` with HTTP bodies. A frame without room is read to its end unkept, checked against its checksum, and answered `OVERLOADED` and `not_written`; the connection goes on. A frame that does not grow by a thousandth within `node.stall_timeout` loses its connection, so a trickle cannot hold memory either. I rejected pausing the reader in place of refusing: a hundred frozen clients would then be served their 30 s eight at a time, ahead of everyone else.

**Cost.** While stalled clients fill the budget, for up to 30 s, other requests over 16 KiB can be refused. Frames between nodes are not counted.

**Test.** `FrameReaderTest.aClientsFrameWithoutRoomIsSkippedAndTheNextIsRead` and `StalledClientsTest.everyBudgetComesBackWhereverAClientStops`.
