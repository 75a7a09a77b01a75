# A batch lost a tie to an earlier edit

**Found by** an independent tester (a model), on the clients.

**How it showed.** A producer wrote a row, an UPDATE changed it and kept its version, and the producer wrote it again. For 19 of 20 producers, a query with the last batch's token gave the UPDATE's row.

**Cause.** Equal versions rank by partition, and an edit's rows ranked in the last.

**The ruling** was that a batch which is sent after an edit was acknowledged wins a tie with it. That is built, but for one case: the batch still loses if an earlier streamed row of its version, in a higher partition, would beat it anyway.
That row is another producer's, or a write's without a producer, such as a small INSERT. So INSERT, UPDATE and then a batch of the same version still gives the UPDATE's row.

| Rank | Verdict |
|---|---|
| By the count of edits whose basis lacks the row, and then by partition | Revives rows. Let `a` lie in partition 5 and within the basis, and `b` in partition 0, streamed between the edit's read and its commit. A read before the commit has `a`, and lists `b` as dead. Then `b` wins. What is stored is the same as if `b` had been sent after the acknowledgment, so **no** rule that goes by the basis alone can keep the whole ruling |
| By marks in every log | Keeps the whole ruling, but each edit needs every leader, and every kind of cut must know a mark before it has a row beyond it. Not tried |
| Each edit notes the log of each row that it replaces | INSERT and COPY would have to look their keys up |
| An added row ranks just after its basis, in the highest log that has an earlier row of its key and version | Chosen. It is a total order, two streamed rows never change places, and every cut with the row has all that decides its rank |

**Fix.** From level 8, added rows of a table with several partitions *float* in that way (`AddedRanks`). `AddedRows` notes the position from which they do, so earlier rows and stored cuts keep their answers.
The resolver, `Winners` and `DeadRows` all go by one lookup, the last added row before a streamed one. The first two call it, and the third has it as SQL.

**What failed.** Before, a row that lost among some of its key's rows was dead among all. That no longer holds, and two places relied on it. A step that was too large ended at a share of each partition, and so could have an added row without its basis.
And a cut inside a piece was judged by whatever contested rows were left. I found the first by reading, and missed the second: the simulation showed it at seed 2,167. My first mend of that dropped too many rows, which seed 127 showed.

**Cost.**

- The row path is unchanged. A table without added rows does no more scans or sorts than before.
- A step with floating rows makes two scans, one of the logs' rows and one of those.
- DuckDB sorts once more where it ranks floating rows. The changes of an UPDATE of 300,000 rows took a median of 1,021 ms, and 774 ms for rows of level 7. That is one run of seven reads each, taken in turn on one cluster of this build, on four cores of a busy machine.
- Runs keep steps for every log: 16 bytes for each partition that has moved between two edits. With 16 busy partitions that is 16 times as many, and DuckDB gets all of them for each such read. I did not measure that with thousands of edits.
- `AddedRows` and `EditLog.Run` each have a new component.

**Tests.** `ResolverSimulation` now has edits of both levels with stale bases, and a definition of the winner that knows no logs. Its lists only grow, so a revived row or a changed answer fails it. Seeds 1 to 8,000 passed, and it catches four new planted bugs.
`StaleWritesTest` compares scans, lookups, a view, changes and stored cuts with a model, and has what is left as an expected failure.
On three real nodes, about 3,000 batches of six producers raced 160 edits through a raise from level 7 and a restart. Those reads agreed at 141 cuts, and pyiceberg at the last. That ran once, without faults, ERASE or retention.
