# On a slow store, definitions wait for a whole drain

**Found by** an independent tester (a model), on the fix for stale voters, which caused it. It is not fixed.

**How it showed.** With a store that takes 1.2 s and 6,000 partitions, `CREATE TABLE` took 43 s during a drain, against 15 s on `5a5a387d`.

**Cause.** `RecordKeeper.keepLevel` writes the record after each move of replicas, and returns before it reaches a pending edit. By its next turn more have moved.

**What a fix needs.** When only moves are lacking, the edit should go first. That has not been tried.

**Test.** None yet.
