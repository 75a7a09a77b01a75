# A row that is replaced during an ERASE becomes live

**Still open.** One fix was tried and taken back.

**Found by** two independent testers (models), on cuts and with a record of requests. It needs no fault.

**How it shows.** While an ERASE of a key runs, a lower version of that key is written, and a read shows it as replaced. Once the ERASE is in force, that row is live. Running the ERASE again removes it.

**Cause.** An ERASE fixes its boundary before it comes in force. The row lies beyond that, and has nothing left to lose to. Only tables with a version column have this, since elsewhere a later row always wins.

As [with retention](retention-brought-back-a-replaced-row.md), the ERASE must reach every row that a read without it has seen.

| Option | Verdict |
|---|---|
| Scan again just before the edit | Only narrows the window |
| A second ERASE for the late rows | They are live between the two |
| Leaders refuse the keys meanwhile | Nearly every batch has one of 1,000 meters, so ingest would stop for the whole scan |
| Only reads that find a late row wait | A client could see the key gone, write it anew, and lose that write |
| Reads that may meet the condition wait for the fence | Tried, and worse than the bug |
| Erased rows go on hiding their rivals up to the fence, as deleted rows do | Not tried. No read would wait, but erasing lies below resolving in every reader, and the rewrite would have to take the losers too |

## The fix that failed

The ERASE stayed *open* until the committer had run its condition on the rows up to its fence, and had added those that matched. Reads that could have such rows waited meanwhile.
Its test passed, with the condition `id = 1`. Before any release, an independent tester (a model), on deletes, found two regressions, neither of which needed a fault:

- **It destroyed rows that had never matched.** The stored condition holds the values that its subqueries and `now()` had at the first cut. So `id NOT IN (SELECT id FROM accounts)` matched the rows of every new account, and took 50 rows where a SELECT gave one at every cut.
- **It could stop a table's reads for good.** The scan for late rows ignored retention's floors. Once a floor had passed the boundary, each retry got `CUT_EXPIRED`, and the ERASE stayed open through restarts.

The second has a small fix, but any other lasting failure of that step, such as too many positions, would stop reads just the same. The first needs a join of the late rows with all erased rows, by key and version, while reads wait.
So the mechanism was removed. A closed condition means nothing beyond its own cut, and reads should not wait for a background step that can fail.

**Tests**, in `StoredPositionsTest`. `expectedFailureARowThatWasReadAsReplacedDuringAnEraseBecomesLive` shows the bug. A fix must also pass `anEraseLeavesLiveRowsThatAreWrittenWhileItRuns`. `anEraseEndsIfRetentionTakesAStepWhileItRuns` passed with the failed fix too: that fault took about 25 ERASEs under writes and a retention of 12 s.
