# `load` took a rebuilt table for a copy

**Found by** an independent tester (a model), on the fixes for [swaps](writes-were-lost-or-doubled-after-a-swap.md) and [grown files](grown-file-of-an-earlier-load-was-doubled.md). No release had these regressions.

| How it showed | Cause |
|---|---|
| A job that makes a staging table, loads it and renames it lost a file of corrections from its second night, and exited 0 | Yesterday's table was a former holder of the name. Another file's keys passed for this one's rows |
| Such a job was refused, or took 25 to 49 s for 3.4 s | An empty table counted as a possible copy, and each row was looked up in it |
| A real copy got a file twice if it had widened or corrected the rows, as in 0.6.0. A skipped file was refused once the original was purged | Finding no row counted as proof, and a skip left no record |
| A key that may only write took 12.1 s for 1.8 s | It could not see that a table was empty, and asked about each line of each new file |
| A Python producer got `NOT_FOUND` for a Decimal after a rename | It asked for the column's type under the old name |

The times are the tester's, on a busy machine.

**Fix.** A table may be a copy only if it had had rows before `load` came. The positions of a fresh cut tell that, so it takes no read right and reads no row. `load` keeps the answer in a marker, and an import finds it in the first edit that added rows.
In a possible copy nothing is looked up: a file that a former holder knows stops the command. `--allow-missing` leaves it out and records that, and `--again` adds it.
Without the read right, only files of up to 100 rows are asked about line by line. The Python producer keeps the types that it last saw.

We thought of still skipping a file whose rows are all there with all their values. But an earlier file of the same command can bring equal rows, or replace them just after the lookup.

**Cost.** One HTTP call for each command, in a table without the marker. After a copy and a swap, a job needs `--allow-missing` once. A job that always passes `--again` adds its files to the copy.
A rebuild that inserts rows before it loads needs `--again`.

**Left open.** Rows that are copied in after the first load are not known, and a copy that is made by exporting and importing counts as new for `load s3://`.
Once a table has met a name, other files of that name are looked up by value, as in any table. Without the read right, a longer file that has grown since 0.5.0 loaded it is doubled, as in 0.6.0.
A second tester (a model) showed that `--again` doubles a file in an exact copy, as in 0.6.0, though the manual called it safe to repeat. The first fix had skipped it, and `RepeatedLoadTest` no longer asserts that.
CREATE TABLE AS needs a new producer ID each night, since its retry has the same bytes.

**Test.** `RepeatedLoadTest`, `test_copy.py`, `test_load_without_reading.py` and `test_renamed_table.py`.
