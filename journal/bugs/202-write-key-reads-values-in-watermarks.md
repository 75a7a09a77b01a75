# A write-only key was shown a row's value in a watermark's reason

**Found by** an independent tester (a model), on guards and limits.

**How it showed.** A view failed on a bad `CAST`, and `/watermarks` gave DuckDB's message, with another principal's value in it, to a key that could only write.

**Cause.** Any right on a table shows its watermarks, and their reasons went with them.

**Fix.** Over HTTP, in the stream and on the native port, a key without the read right is told only that a view or index is held up. The system tables and the console already needed that right.

**Cost.** Such a key no longer learns harmless reasons of those stages either.

**Test.** `TableProgressTest`, which covers the rule but not each endpoint's call of it.
