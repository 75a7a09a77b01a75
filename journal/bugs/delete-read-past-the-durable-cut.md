# A DELETE under `tidewater.at = 'durable'` read the newest rows

**Found by** an independent tester (a model), on the clients and the PostgreSQL protocol.

**How it showed.** `DELETE FROM inbox WHERE id IN (SELECT id FROM archive)` took a row that the archive had only replicated. After the loss of all disks it was in neither table.

**Cause.** The port turned the word `durable` into a cut only for reads and INSERTs. A DELETE or ERASE got no `at`, and so missed the refusal that a token gets.

**Fix.** They get the cut too, and with it that refusal.

**Cost.** A connection must reset `tidewater.at` before it deletes.

**Test.** `PostgresStagesTest.noRowsAreRemovedAtDurable`.
