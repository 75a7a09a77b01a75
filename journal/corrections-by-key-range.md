# Late corrections are looked up by day and range of keys

**Problem.** The resolver took late rows 2 million at a time, in the order of their positions. A head-end sends corrections meter by meter, so each such slice spanned all days and keys, and cost a pass over all of them.

| Option | Verdict |
|---|---|
| Larger filters of keys | Reasoned. It only changes the constant, and each filter goes to every node |
| Equal spans of time, without a look at the rows | Reasoned. One correction far from the others leaves all the rest in one span |
| **Sample the new rows, and cut by day and then by key** | Built (`KeySlices`). The slices follow [sorted files](sorted-days.md), so together they make one pass. The sample costs one more pass over the new rows |
| **Let a burst gather** | Built (`LookupPace`). Without it, every round still makes its own pass. It delays the stage `resolved` for old times by up to 30 s while a burst lasts |

A table of 32 days, of which a quarter of the keys are corrected. Single runs on four busy cores, with both changes together; each was not measured alone. Every count of rows was right.

| Rows read for each | Correction, 8M keys | 32M keys | Row of the first load, 8M keys | 32M keys |
|---|---|---|---|---|
| Release 0.5.0 | 10.9 | 31.7 | 4.6 | 13.1 |
| Resting after every lookup | 6.4 | 15.9 | 2.7 | 8.6 |
| **Resting only after one that found 32,768 dead rows** | 13.1 | 21.6 | 1.1 | 4.8 |

The first rule counts live rows as a burst too, so on a busy table it would delay `resolved` for every few late rows. That was reasoned, and is why we kept the second.
How many rounds a burst gets depends on timing, so single runs differ widely, and at 8M keys the change shows no gain.

**The aim of under 12 is missed**, and the figure still grows with the table. One pass alone reads five rows for each correction. We did not find out how the rest divides. The likely causes:

- The first lookup of a burst starts at once, and makes a whole pass for few rows.
- Once new rows have been merged with old ones, the sample and each slice's search for its new keys read the old rows too.
- Files that are not yet split by day are read by every slice.

One round takes at most as many rows as its list may have bytes, 32M on a node of 8 GiB, so a larger burst makes several passes. The scans run on all nodes, but the resolver's node still compares every pair.
