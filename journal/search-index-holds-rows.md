# The search index holds whole rows, and its own idea of a word

**Problem.** A search over 10 million notes must answer in 100 ms, exactly, at any cut, with any other columns.

**Where the rows come from.** The first two options were only reasoned about.

| Option | Why not |
|---|---|
| The index gives positions, and rows come from Parquet | Hits are scattered, so each costs a page's decompression for each column. A few thousand hits touch every page |
| Lucene's stored fields or doc values | A second way to store and filter rows, and stored fields decompress a block for each hit |
| **The blocks that views use, with document N as row N** | Chosen. One format, one reader and one way to prune. It costs 781 bytes for a note of 100 words, of which Lucene's part is 213 |

**Exactness ruled out three usual things.** Lucene's fuzzy query keeps the 50 nearest terms of each segment set, so its answer
changes with merges; we run the whole automaton. BM25's weights for rare words change as pieces merge, so `score` leaves them out,
which ranks `a OR b` less well. And Unicode's word rules join `leak.Checked` and `transformer's` into single words, which surprises
people who search for `leak`; a word here is a run of letters and digits.

**Measured** on one thread, on a shared machine at a load of about 50 on 32 cores. The 3.3M notes, one node's third of 10M, were 22
copies of a piece of 149,400 with Zipf-distributed words. The time finds the hits and copies two columns; it leaves out the network
and the coordinator's SQL.

| Search | Hits | CPU |
|---|---|---|
| A rare word | 7,744 | 5 ms |
| A word in 6% of notes | 186,538 | 22 ms |
| A word in 21% | 682,990 | 34 ms |
| Two common words | 75,086 | 21 ms |
| A prefix | 122,518 | 21 ms |
| One edit; two edits | 169,070; 2.2M | 28 ms; 182 ms |
| A phrase of the second and third commonest words | 316,030 | 470 ms |

Indexing costs 57 µs a note in steps of 166, then 27, 12 and 13 µs in the three merges that follow: 0.55 cores at 5,000 notes a
second. We had guessed 20 µs for the first figure. A small segment is mostly its dictionary, and even a step of 7 notes takes 3 ms.

[Indexing on the heap](indexing-on-the-heap.md) later replaced those steps, and moved ranking to the nodes.
