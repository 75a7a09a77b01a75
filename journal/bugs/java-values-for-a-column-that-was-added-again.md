# A Java program's values vanish after their column is dropped and added again

**Found by** an independent tester (a model), on the clients.

**How it showed.** `note` was dropped and added again. Every producer of a `Table` from before went on getting acknowledgments, and `note` was NULL in its rows.

**Cause.** A `Table` keeps the schema of its lookup, and batches go by field ID. Nodes take values for a dropped column, so that a drop stops no producer.

**Not fixed.** Nothing was built. A node that refused such batches would also have to tell them from retries of written ones, or its `not_written` would double rows.
A client that moved the values to the new column would change the bytes of a retry, and guess that the name still means the same. The manual now says what happens.

**Test.** `ReaddedColumnTest` shows it.
