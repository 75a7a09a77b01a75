# Mending a word among long floats doubled a split write's first rows

**Found by** an independent tester (a model), on the fixes to SQL and the clients.

**How it showed.** A CSV file of computed numbers with a word in its last row ended `partly_written`. With that row mended, the job left 10,500 rows for 7,000 IDs, in a REAL and in a DOUBLE column.

**Cause.** A bad row left the parts before it in the table, so the mended job had to recognise them. But the word makes pandas leave the column as text, which the node reads exactly. Without it pandas reads the numbers itself, and gets the last digits of long ones wrong.

**Fix.** Nothing is left to recognise. Before a split write's first batch, a node checks every part, with the code that reads a write, at `POST /v1/tables/T/check`. A bad row refuses the whole write as `not_written`.
Only a kill, an outage or an `ALTER TABLE` in the middle now leaves a part. The digest is again of the values as they are given.

**What failed.** [One fix](mended-row-doubled-a-split-write.md) read text in the client as a column would. The next added digests of rounded REALs and of pandas' own misreading. That stopped a job with a DOUBLE column with an error,
and still doubled rows after another parser, or with over ten open writes. Both are deleted. No digest can tell a misread float from a new reading that differs as little.

**Cost.** A split write is sent twice. Writes of one batch are unchanged. A job that is killed inside a valid write, and then gives those rows other values, or text in place of numbers, writes them again: they are other rows.

**Tests.** In `test_split_writes.py`, `test_a_bad_row_refuses_all_so_mending_it_doubles_none`, `test_no_kind_of_bad_row_leaves_a_part` and `test_a_bad_row_after_those_of_an_earlier_process_adds_none`.
