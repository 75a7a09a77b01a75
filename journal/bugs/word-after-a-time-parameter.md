# `BST` in a parameter meant Bangladesh, and `PM` and `CEST` were refused

**Found by** an independent tester (a model), on the fixes to SQL. The fix for zones' names caused it. 0.3.0 ignored any such word.

**How it showed.** `2027-07-05 11:00:00 BST` was 05:00 UTC.

**Cause.** Every word after a time was left to DuckDB as a zone, and its abbreviations are those of old Java.

**Fix.** Common abbreviations that DuckDB lacks or reads otherwise have PostgreSQL's offsets, and AM and PM are read as such.

**Cost.** Such a parameter differs from its literal cast to TIMESTAMPTZ. Any other unknown word is still refused, and not dropped.

**Tests.** `ParameterValuesTest.aWordAfterATimeMeansWhatItDoesInPostgres` and `aTimeMayHaveAmOrPm`. They fail without the fix.
