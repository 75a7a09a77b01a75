# `load` took equal rows for one

**Found by** an independent tester (a model), on `load`.

**How it showed.** A file had a row twice, and an edit left one of the two. A rerun reported both as loaded.

**Cause.** The lookup asked whether any row with those values exists.

**Fix.** Equal rows are numbered through the file, and row number n counts if the table has n of them. A batch without repeats is looked up as before.

**What stays.** The numbers take memory, so only the last 250,000 different rows are remembered. Equal rows that lie further apart count as one. Another file's equal rows can still stand in for this one's.

**Cost.** A digest for each row that is looked up, and up to about 20 MB for each file at work. It was not timed. After duplicates have been removed from a table, a rerun of their file stops, as after any DELETE.

**Test.** `RepeatedLoadTest.eachOfEqualRowsIsLookedFor`, which replaces an expected failure.
