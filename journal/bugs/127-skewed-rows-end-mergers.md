# Large values under one key ended every node that merged them

**Found by** two independent testers (models), on the lake and on the guards.

**How it showed.** One device sent notes of 1 MB among short ones. The merge's worker ran out of heap, the committer gave the merge to the next node, and
so on, also after restarts.

**Cause.** Pages, row groups and slices were sized by an average row. Sorting by key put all the large values into one page, each merge gathered
those pages into one slice, and so the page grew with each level.

**Fix.** - A merge reads the size of each page of text from its header, so the skewed files that exist are weighed rightly. A page that is
  larger than a slice runs alone.
- The writer measures the long values of each row, and closes pages and groups by them, down to one row.
- Encoded chunks are counted as they are made. When they outgrow their reservation, half of the groups wait for another round, or the
  only group is halved. No estimate can replace that: text that a dictionary makes tiny in each input may have none after the merge.
- A file is closed at 16,384 column chunks, since rows that compress well fill a footer long before a file. Such a file has to count as
  settled, or it would be merged for ever, and its name says so. A merge whose inputs have too many chunks is refused, and halved.
- As a backstop, the committer halves a merge whose worker is lost. After three different workers it parks the files, for 30 s at
  first and twice as long each time, and names them in `system.failures`. A merge that times out gets twice the time.

Counting each column at its full width was the other way to bound the chunks. It was dropped on paper: a wide table of constant values
would have got tiny row groups, and footers of hundreds of megabytes.

The backstop lives in the committer's memory. It prefers other nodes for such a merge, but a committer that dies forgets.

**Cost.** Text columns are loaded once more, to be measured. Pages may have any number of rows. A level in a file's name may have a leading zero.

**Tests.** `LeastHeapTest` seals and merges seven shapes side by side in a process with 144 MiB of heap, and compares every value (`SKEWED`, `HUGE_VALUE`, `SWELLING`). `SetbacksTest` and
`BoundedWorkTest` cover the backstop.
