# A node whose disk was full for a moment stayed `leaving`

**Found by** an independent tester (a model), on the core.

**How it showed.** Another program filled a disk during a burst. 90 s after the space was freed the node was still `leaving` and led nothing.

**Cause.** The disk counted as full until a log file had been made again. Under a trickle none was needed, since trimming supplied spares.

**Fix.** After a refusal the pool of files tries to make one five times a second, off the log's thread, until it succeeds. Asking for the free space would have missed quotas and failing disks.

**Cost.** One more spare file, which is deleted after a minute if it is not needed.

**Test.** `FilePoolTest.aDiskThatRefusedAFileIsTriedAgainThoughNoneIsNeeded` failed without the fix.
