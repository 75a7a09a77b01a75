# One batch of very many narrow rows ended every leader

**Found by** three independent testers (models), on the log, the lake and the guards.

**How it showed.** One write of 33 million BOOLEAN values was acknowledged, and every node that tried to seal it ran out of heap.

**Cause.** A slice never cut a batch, and sorting keeps about 40 bytes for each row.

**Fix.** `Steps` cuts inside batches. Two relatives came up while reading. Such a batch may be sent to a table of 1,000 columns, and every file had
all of a table's columns, so its footer alone would have filled the heap. A file now leaves out the columns that none of its rows has, if those come to
over 512 million cells. And since one wide row in the same seal would bring them all back, a seal takes at most 256 million cells, and a record with more is
sealed alone. It waits for its partition's turn, so that neither it nor the other partitions starve. A sorted copy of a backlog is not made
of over 2 billion cells; that guard has no test.

At first every file left out such columns, and that version was on the main branch for a few minutes. A trial with pyiceberg showed it to be wrong:
`v != 5` passes every row of a file that lacks `v`, and no row where `v` is null.

**Cost.** pyiceberg still does that on the files of such huge batches, as it does on files from before an `ADD COLUMN`.

**Tests.** `LeastHeapTest` seals and merges seven shapes side by side in a process with 144 MiB of heap, and compares every value (`TALL`). `SealLimitTest` covers the record that goes alone.
