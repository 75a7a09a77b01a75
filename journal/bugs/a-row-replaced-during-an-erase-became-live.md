# A row that is replaced during an ERASE becomes live

Fixed at feature level 6, at the second attempt.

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

## Fix

Something must stand still between the last look and the edit. It is now the few writes that could lose, and no read. [The manual](../../docs/internals/erasure.md#late-rows-that-lose) has the steps.
The verdict above on refusing keys was wrong: it went by the condition. A primary key includes the time, so an erased meter's next reading has another key, and passes.

Two separate tests keep it from taking a wrong row: a late row goes only if an erased row has its key and at least its version, and only if an ordinary read finds it dead. Withdrawing a hold is always safe, since the ERASE then starts again.

| Also considered | Verdict |
|---|---|
| A hold in the leaders' memory alone | A new leader would not know it, and it could not time out, since an edit can take effect late |
| The keys in the definition or the store | They are personal data, and would have to be scrubbed |
| A Bloom filter of the keys | Its false hits would refuse nearly every large batch |
| Ending the hold with the ERASE's own edit | A leader could take the row while another node still reads without the ERASE |

**Cost.** Only on tables with a version column: an ERASE scans its rows' keys once more, and makes two more edits. With late losers it also joins, and waits for another seal. Each write enters a map while it is under way.
Batches that could lose wait while the ERASE comes in force, which is 11 s with a node down, and a whole store outage if that leaves the edit uncertain. Beyond 131,072 erased rows that is every batch with a row of no later time and no higher version. A leader that restarts meanwhile refuses all of the table's batches. The hold and its message are formats of level 6.

**Tests**, in `StoredPositionsTest`: `aRowThatWasReadAsReplacedDuringAnEraseGoesWithItsKey` and the five after it.
