# `load` looks rows up before it reports or repeats them

**Problem.** A tester (a model) deleted a month and loaded its file again: exit 0, and an empty table. A file that had grown doubled its rows. Under a primary key, a corrected file at the same version was "loaded" and invisible.
A producer says what was written. It says nothing of what the table still has, and other content had another producer.

| Option | Why not, or why |
|---|---|
| Stop after any DELETE, or at any other content under a known name | Closed, but refuses a nightly `export.csv`, and a resumed load beside an unrelated DELETE |
| Count by positions | Only the last 32 batches have known positions, producers interleave, and a replaced row looks like a deleted one. It remains as the quick proof for a fresh file in a keyed table |
| Compare the file's beginning, or a sample | A guess: an edited file passes |
| **Look the rows up by value**, one statement for each batch | Chosen. It needs no stored state but a marker for each name, which is a producer's generation |

It runs only where the table could differ: after a removal or with a retention, for other content under a known name, and under a version column.

**What failed.** Lists as parameters ran at about 1,500 rows a second, as the planner makes a parameter of each value. A column is now one JSON text.
Plain equality missed rows after a REAL was widened or a column added. A key that may only write sees nothing in `system.tables`, which the first version took for a lost name.

**Left open.** Earlier releases set no marker. A renamed file, and a table copied by `INSERT ... SELECT`, are not recognised. Equal rows are looked up as one.

## Python

A resumed write that begins with no inherited piece, or stops short of a piece that went on from its last, is refused unless the pieces' rows are gone or it passes `allow_duplicates`.
A replayed job may first repeat a call that had failed without a row, so the bookmark keeps those calls' digests. Counting such calls would have been a guess.
A lost batch is resent with its `schema_version`, and the node checks its columns while it reads them, so no ALTER can come between.

**Tests.** `WholeFilesTest`, `test_replayed_jobs.py`, `test_split_writes.py`, `test_holders.py`.
