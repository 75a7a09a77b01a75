# Overlapping loads doubled a file

**Found by** an independent tester (a model), on `load`.

**How it showed.** Four commands loaded copies of one file at once, and the table had it twice.

**Cause.** Each looked at the markers and the rows before it set the markers. A marker fenced nobody, and rows that were still on their way were not found.

**Fix.** A load takes a `Turn` for the file's content and one for its name before it looks. The holder names its producer in the generations of markers, so that its successor can fence it.
A successor waits while the holder gives signs of life. A resumed load looks its remaining rows up if another has had the turn in between.

| Option | Why not |
|---|---|
| Stop while another load is unfinished | A killed load would block the next night's `export.csv` for good |
| A lease without a fence | A paused load's batches could land after the lookup |
| One producer ID for each name | Earlier releases' files would no longer be recognised |

**Cost.** A file in a table without a primary key leaves up to 14 more producer IDs, and takes about 14 more round trips. Another file of its name waits 5 s after a load was killed.
200 files of one row took 8.8 s, against 4.4 to 6.4 s before (single runs, with three nodes on the same four busy cores). Loads of 0.6.0 take no turns.

**Test.** `RepeatedLoadTest.aCopyWaitsForTheLoadThatHasClaimedItsContent` and `aSilentLoadIsFencedBeforeItsGrownFileIsWritten`. They use the new class, so only the tester's script was run on the old code.
