# A cursor waits for its own connection's cursors

**Found by** an independent tester (a model), on the PostgreSQL port.

**How it showed.** Opening four cursors on a keyed table waited for 250 s. Run again on 1.3 million keys, two cursors opened, and the third waited out its timeout.

**Cause.** By reading, an open cursor keeps its place among `query.long_concurrency`, which is 2 on a small node. The next long query waits for a place that only its own connection could free.

**Fix.** A statement now names its transaction block, and is refused at once if that block's cursors hold all places. Letting resting cursors give up their places would lift the bound on their memory.

**What remains.** Cursors `WITH HOLD`, and those of several connections that one thread uses, still make it wait for its timeout.

**Test.** `SqlRefusalsTest.aLongQueryDoesNotWaitForItsOwnBlocksCursors`, which failed without the fix.
