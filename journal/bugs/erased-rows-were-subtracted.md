# A view subtracted erased rows that had no time

`check --nodes 13 --finders 8` broke `CorrectionsExact` once in 173,784 calls, with a read of a view just after an ERASE.

## Finding it

The history keeps only a hash of each answer. The first guess was a race with the end of the rewrite, which came within a second. No set of missing batches gave
that hash, nor did up to three rows more or less. But the hash can be inverted if one line is right. One group's sum was short by 881,229, which is the sum of its two
rows that were both dead and erased. They had been left out, and subtracted as well. The other group had a dead row with its maximum, and was computed from rows.

## Cause

While an ERASE is pending, `Unerased` leaves its rows out, and `ListedReads` must not use the lists of dead rows. Each asked in its own way whether the read may meet the
footprint. If no erased row has a time, as in a table without a time column, the footprint's range of times is empty. `Unerased` went by the read's filters, and was right.
`ListedReads` asked whether two ranges overlap, which an empty one never does. It was no race: with the rewrite held back, a sum of 320 was 319 in each of three kinds of table.

## Fix

Both ask `Footprints.mayMeet`. Storing all times for such a footprint would also do, but then reads of earlier cuts with a bound on the time would expire for nothing, and there would still be two tests.
`ErasureTest` has the case with a primary key, with a DELETE alone, and with null times.
