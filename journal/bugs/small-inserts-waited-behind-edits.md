# Small INSERTs waited behind edits, and starved beside ERASEs

**Found by** an independent tester (a model), on [the first fix of small INSERTs](small-insert-wrote-back-a-row.md). No release had it.

**How it showed.** On three nodes and overloaded shared cores, with one or two runs each:

| Scene | 0.6.0 | First fix | Now |
|---|---|---|---|
| A slow read of one table into another, beside ERASEs of other rows | Served | `TIMEOUT` after 40 s | 13 s for a read of 4.3 s |
| The same under psycopg's autocommit | Served | `40001` | Served |
| One row, beside an UPDATE of another key, with 2 s of store latency | 0.1 s | `TIMEOUT` after 5 s | 0.1 s |
| 24 clients on their own keys at `durable`, statements in 10 s | 485 and 740 | 63 and 78 | 622 |
| The same at `replicated` | 646 and 966 | 280 and 985 | 728 |
| A DELETE beside those at `durable` | 0.5 to 1.1 s | 4 to 6 s | 0.9 s |

**Cause.** A turn is for the whole table, and was held until the rows had reached their level. Any ERASE in a source made the statement read again, without limit. A driver's statement under autocommit is held until its Sync, and was checked there as a transaction is, which cannot read again.

**Fix.** The write takes no turn. A statement reads at most twice, and does so before its rows are held. Only a COMMIT after BEGIN can fail with `40001`.

**Cost.** The race with an edit that is under way is open again, as in 0.6.0. A pipeline without BEGIN is not checked between its statement and its Sync.

**Test.** `SerialEditsTest.aSmallInsertTakesNoTurnBesideAnEditOfOtherKeys`, `erasesOfOtherRowsDoNotStarveASmallInsert`, and the autocommit half of `aSmallInsertWritesBackNoRowThatAnEditHasChanged`.
