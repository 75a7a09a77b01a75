# Lookups timed out after a failover in a long outage

**Found by** a developer (a model), in [an outage on 48 machines](../backlog-beyond-memory.md), where it lasted 80 s.

**How it showed.** On three small nodes with 900 MB of backlog each, lookups took up to 6 s after a crash. After a restart one reached its timeout of 10 s, which has no hint. In all, 24 more were refused.
With 340 MB a crash did not show it.

**Cause.** Only a partition's leader made sorted copies of its backlog, and only if it had read the table lately. A new leader had to read the whole log, for its copies and for each lookup meanwhile.
So the stall grew with the backlog, without a bound.

| Option | Verdict |
|---|---|
| Refuse lookups until the copies are made | Gives a hint, but the time still grows with the backlog, and a lone patient lookup that used to be answered would fail |
| Send the leader's copies to its followers | Saves their CPU, but needs a new message, and a way to check a copy against another log |
| **Every replica makes copies while the store is slow or down** | Chosen. A backlog that is late for want of CPU is still copied by its leader alone |

No file mixes two leaders' rows, so a leader's queries open no more files than before. Tables that a node has not read get a quarter of a core, since a follower that leads nothing of a table sees none of its reads.

**Result.** In the same scene no lookup failed, and the slowest took 1.7 s. [The runs](../runs-stalls.md).

**Cost.** In an outage each row is encoded three times, where it was once. Copies took 91 MB beside a log of 340, where they took 30. The added ones are deleted when the disk runs short.

**Again after a restart.** On a late store, lookups were refused for 27 s when a node that had just returned took over from one that was leaving. It had its old copies, but none of the 2.5 million rows that it had missed.
It first waited 30 s to see that the backlog was late, and by then it led, and shared its core with the lookups that read its log. They were answered again once the copies were made.
Now an earlier run's copies count as that proof for three minutes, so it begins after 4 s. `LookupScanTest.aRestartedFollowerSoonCopiesWhatItHasMissed` shows it.

**What is left.** A replica that is made anew during the outage has to copy all that it has fetched, and may be given the leadership first. That was not run.

**Tests.** `LookupScanTest.onASlowStoreAFollowerHasItsCopiesBeforeItLeads` and `aTableThatNobodyReadsIsCopiedOnlyOnASlowStore`. Deleting the added copies has none.
