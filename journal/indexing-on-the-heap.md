# Indexing on the heap, and ranking where the index is

**Problem.** A node indexes 167 notes in each step of a burst. Each step opened a Lucene writer and wrote a segment, which was then
merged three times: 57 + 27 + 12 + 13 µs a note. The profile showed the dictionary, not the words: a step has 17,000 words and
5,000 different ones. And a search sent every hit to its coordinator, with its text if it was ranked.

**Options for a step.** Only the last was built.

| Option | Against it |
|---|---|
| A small filter of each row's words, as the first version's notes suggested | Every candidate must be checked against its text. A word in a fifth of 40,000 unsaved notes would cost over 20 ms a node |
| One Lucene writer, with near-real-time readers | Each refresh still writes a segment, and its merges would not keep to our ranges |
| Our own index and query code | A third meaning of each search to keep in step with the other two |
| **Sort the words by term into plain arrays, and show those to Lucene as a reader** | Chosen |

Every Lucene query runs on that reader unchanged, and `addIndexes` turns it into a real segment when the piece is saved. Lucene's writer
no longer sees a single document. Merging such pieces goes through their texts again, which takes about 4 µs a note.

| CPU for each note (`PieceMeasurements`, shared machine at a load of 13) | Before, by an earlier loop | Now |
|---|---|---|
| Step | 57 µs | 10 µs |
| Merges before and at the save | 27 + 12 µs | 12.5 µs, and about 5 for shortening the chain |
| Merge of saved pieces | 13 µs | 4.8 µs |

We had guessed 3.5 µs for a step; sorting its 5,000 terms is a quarter of what it takes. The last line was 8.5 µs until sections were
read through a `MemorySegment` in place of Lucene's `ByteBuffersDataInput`. In profiles of the burst at 0.7 of its rate, indexing went
from about 0.27 cores to 0.10.

**Ranking.** Our score depends on the one row, so the index can give a ceiling for it: from each term's frequency, the rarest word of a
phrase, and the text's length, which pieces now store. A text is read only if its ceiling could be among the best so far. Lucene's own
top-N was not tried, since it rounds lengths to a byte and would disagree with `score`.

The first version kept every hit that tied with the last of the best, for the sake of further sort keys. Trying it on 3 million notes of
one shape, where all hits tie, took 5.2 s. Ties are now kept only if there is a further key, and 5 million such notes take 0.3 s.

**Not done.** A phrase of two of the commonest words must read their positions in most notes, and misses the target of 100 ms on 10
million. Indexing common pairs of words would fix that, at a cost for every note. Two `matches` in one WHERE use the index only for the first.
