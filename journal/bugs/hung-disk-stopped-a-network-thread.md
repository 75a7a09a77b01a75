# A hung disk stopped a network thread

**Found by** an independent tester (a model), on the node.

**How it showed.** The first write after a leader's disk hung was large and forwarded. The leader still had its partition 45 s later, and small writes failed.

**Cause.** The [fix for messages between nodes](messages-between-nodes-had-no-share.md) made their files on a network thread. With that thread stuck, no write reached the log, which is where a hang is noticed.

**Fix.** Another thread makes the file, and the caller waits 2 s at most. While a file is overdue, the disk counts as full.

**What failed or was guessed wrong.** The earlier fix allowed for a full disk, but not for a hung one. Network threads still fill and unmap the files that were made in time. A disk that hangs just then could stop them, which was not tried.

**Cost.** A thread is started for each file. A disk that needs over 2 s for one sends messages to memory meanwhile, and beyond 64 MiB they are refused.

**Test.** `PeerBuffersTest.aHungDiskIsWaitedForOnceAndUsedAgainWhenItAnswers`.
