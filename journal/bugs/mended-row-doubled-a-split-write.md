# Mending a bad row and running a Python job again doubled the rows before it

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** A DataFrame of 1,500,000 rows with a bad last date ended `partly_written`. With that line mended, the job left 2,250,000 rows. The error also counted the row within its part.

**Cause.** One bad value makes pandas leave a column as text, which the node parses. The digest of the written rows hashed text and times differently.

**Fix.** The digest reads each value as its column in the table does, for dicts too. Guessing from the text alone would take `007` and `7` in a TEXT column for one value, and skip a changed row. The error counts from the write's first row.

**Cost.** One more call for each split write, and time to parse its text. Long floats needed [a further fix](mended-float-doubled-a-split-write.md).

**Tests.** `test_mending_a_bad_row_doubles_none_although_it_changes_the_inferred_type` fails without the fix. `test_text_counts_as_the_value_that_its_column_reads` covers each type.
