# A Java program's values vanish after their column is dropped and added again

**Found by** an independent tester (a model), on the clients.

**How it showed.** `note` was dropped and added again. Every producer of a `Table` from before went on getting acknowledgments, and `note` was NULL in its rows.

**Cause.** A `Table` keeps the schema of its lookup, and batches go by field ID. Nodes take values for a dropped column, so that a drop stops no producer.

**First left open.** A node that refused such batches would have to tell them from retries of written ones, or its `not_written` would double rows.

**Fix.** The log already tells the two apart. The gateway finds the values and attaches the refusal to the write, and the leader gives it only where it would have sequenced new rows.
Asking the leader first whether the sequence is free would have let the write overtake an attempt that still waits in the queue.

A column with nulls alone passes. So does one that had lost the live name before the client looked the table up: after `RENAME v TO old`, `ADD v` and `DROP old`, a producer that knows both goes on.

**The Java client stops**, as for any final error, and this batch and all later ones fail as `NOT_WRITTEN`. Moving the values to the new column was the other choice.
It would change the bytes of a retry, and guess that the name still means the same, though a change of unit is a usual reason to add a column again.

**Cost.** One pass over the columns for each native write to a table that has been altered. Clients of 0.4.0 get the same refusal.

**Test.** `AlteredColumnsTest`.
