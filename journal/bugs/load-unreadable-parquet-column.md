# One unreadable Parquet column stopped the file, even when skipped

**Problem.** fastparquet stores a duration as a time of day, and DuckDB refuses one of 26 hours without naming the column. `load` read skipped columns too.

**Fix.** After a failure each column is read alone, to name the one at fault. A skipped column is tried first, and becomes nulls if it fails.

**The obvious fix was wrong.** Never reading a skipped column is faster, but its text counts toward where a file is cut into batches. Every file that was
loaded with `--skip` would then have looked as if it had been read otherwise.

**Test.** `FaithfulLoadTest.aColumnThatCannotBeReadIsNamedAndCanBeSkipped`.
