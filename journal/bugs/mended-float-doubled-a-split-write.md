# Mending a word among long floats doubled a split write's first rows

**Found by** an independent tester (a model), on the fixes to SQL and the clients.

**How it showed.** A CSV file of computed numbers with a word in its last row ended `partly_written`. With that row mended, the job left 10,500 rows for 7,000 IDs, in a REAL and in a DOUBLE column.

**Cause.** The word makes pandas leave the column as text, which the node reads exactly. Without it pandas reads the numbers itself, and gets the last digits of long ones wrong. The digest had every digit of a double, also for a REAL.

**Fix.** A piece has two more digests. One is of the rows with REAL columns rounded as they are stored, and rows that match it are skipped. The other is of the text as pandas reads it. Rows that match only that one differ from the stored ones, so they are neither skipped nor written: the error gives `rows_written` and two ways to go on.

Two simpler ideas were dropped. Rounding REAL in the only digest would double the rows once the column is widened to mend the job. A digest without the floats would refuse new readings for the same IDs.

**Cost.** Up to three times the hashing, for split writes to tables with floats. A job with a DOUBLE column must go on from `rows_written`, or read with `float_precision="round_trip"`. A bookmark with more than about ten pieces keeps only the first digest of the oldest, which can then still be doubled.

**Tests.** `test_mended_floats.py`, which replaces the expected failure in `test_digest.py`.
