# A repeated Python write skipped rows that had been deleted

**Found by** an independent tester (a model), on the clients.

**How it showed.** A job deletes a day and writes it anew, in two batches. It was killed between them and run again. Its write was acknowledged as durable, with half of its rows in the table.

**Cause.** The bookmark said which rows had been written, and the client took that for which rows are there. In a table where the later write wins, a skipped row likewise lost to one that came in between.

| Option | Verdict |
|---|---|
| Write all rows again after any DELETE | Doubles them if the DELETE was about another day |
| Refuse after any DELETE | Safe, but that very job could never finish |
| **Count the earlier batches' live rows, by their positions** | Chosen. It skips if all are left, writes all if none is, and refuses otherwise |

The count needs the read right, so it is made only if the table's `last_removal` is not the one in the bookmark. A table with a primary key needs none: writing its rows again doubles nothing.

That replaces a correction which came in between without a higher version, and writes an erased key again. So does a repeat whose first try wrote nothing, and the job cannot tell the two apart. Skipping those rows would bring this bug back, so the repeat stays a new write. `test_a_repeated_write_to_a_keyed_table_ends_alike_however_far_the_first_came` shows it.

**Cost.** One more small call for each split write. HTTP gains `recall`, which the Java client had, and two fields in a table's description. The bookmark gains an item that earlier clients read as a piece without rows.
After an unrelated DELETE, a key without the read right, or a write that had got beyond 32 batches, is refused where it used to go on rightly.

**Tests.** In `test_split_writes.py`: `test_a_job_that_removes_rows_before_it_writes_may_be_run_again`, and the two after it.
