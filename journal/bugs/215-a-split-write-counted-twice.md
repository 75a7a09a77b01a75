# A restarted Python job skipped a write that it had never made

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** A job wrote one day in each `write`, and resumed at `next_sequence`. One day took two batches, so the next run skipped a day, with no fault and no error.
A kill between the halves left half a day that counted as whole.

**Cause.** `next_sequence` counted batches, the caller counts writes, and nothing stored told them apart.

**Fix.** A batch may carry a *bookmark*, a short text in its log record. The producer's state keeps the latest, and status calls give it. It is one record with the rows, so no crash can part them.
Each part but the last says which write it belongs to, and at which rows the latest 32 parts begin and end. From that, opening works out the count of finished writes, and whether one is half there.
The next `write` then sends those parts again under their used sequences, where the leader only compares them. If they match it goes on after them; if not, it writes all its rows.
[Pieces with a digest of the values](python-replayed-job-doubles-split-writes.md) have since replaced that comparison, and its limit of 32 parts.

| Not chosen | Why |
|---|---|
| A companion producer ID for the parts | It has another fence, and another partition's order |
| A flag on each batch, counted by the log | Deltas of a producer's state overlap in a replay, so a count could double. "The latest wins" cannot |
| Skipping by the count of rows alone | A job that does not resume, and writes other rows, would lose their beginning |
| A digest made by the client | Arrow's bytes differ with chunks and slices. The leader's checksum is already that of the decoded rows |

**What is left.** A split write is still not atomic: readers see its parts come. If the second run's rows differ, as with a column of `now()`, the first run's parts stay beside them.
Of a write with over 32 parts, only the last 32 are compared. Splits that a client of 0.3.0 made still count as several writes, as they did.

**Cost.** Log format 4 and state format 2 have room for it; earlier ones have none and are read as they are. Up to 512 bytes for a producer that has split a write, so a replica keeps 28,672 producers on the heap,
not 65,536, for its snapshot to fit a message. Resuming sends the compared parts once more. The Python client needs nodes of 0.4.0.

**Tests.** `test_split_writes.py` (a job that dies after every batch; other rows; a restart of the cluster), `LogPartTest.aBookmarkOutlivesItsBatchAndLeavesItsRowsAlone`, `StateCodecTest.aBookmarkStaysUntilAnotherFollows`.
