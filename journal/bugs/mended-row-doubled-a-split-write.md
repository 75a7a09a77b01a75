# Mending a bad row and running a Python job again doubled the rows before it

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** A DataFrame of 1,500,000 rows with a bad last date ended `partly_written`. With that line mended, the job left 2,250,000 rows. The error also counted the row within its part.

**Cause.** One bad value makes pandas leave a column as text, which the node parses. The digest of the written rows hashed text and times differently.

**Fix.** [All parts are checked before one is written](mended-float-doubled-a-split-write.md). The error counts from the write's first row.

**What failed.** At first the digest read each value as its column in the table does. That did not hold for long floats.

**Cost.** A split write is sent twice.

**Test.** `test_a_bad_row_refuses_all_so_mending_it_doubles_none`.
