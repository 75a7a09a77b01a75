# Python's `settle()` acknowledged a split write of which only a part was sent

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** The answers to the first half of a 40 MB write were lost. `write` said `unknown`, `settle()` gave an `Ack`, and the table had 20,000 of 40,000 rows.

**Cause.** The unsent parts were a local variable of `write`, and went with its exception. `settle` knew only of one batch.

**Fix.** The producer keeps the whole write until it has ended for good, also after `KeyboardInterrupt`. `settle` settles the uncertain batch, and if any row is there it writes the rest.
So an `Ack` means all rows and `None` means none. If the rest fails, it raises as `write` does, with `rows_written`.
Reporting the count and leaving the rest to the caller was rejected: programs that follow the manual look only at whether there is an `Ack`.

**Cost.** `settle` may take as long as a write, and the rows stay referenced until it is called.

**Tests.** `test_a_settled_write_is_whole_or_absent` (each part, arrived or not, lost answer or interrupt) and `test_settling_says_how_far_a_write_came_if_its_id_is_taken`.
