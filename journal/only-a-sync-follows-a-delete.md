# Only a Sync follows a DELETE

**The problem.** Without BEGIN, PostgreSQL makes all that a driver sends up to a Sync one transaction, and pgJDBC counts every entry as failed if one fails. Here the controller commits a DELETE and a log commits rows, and nothing commits both.
So a DELETE could stay while the driver reported it as failed.

| Option | Result |
|---|---|
| Run it at once, and say in the error what stays | The first design. Drivers report their own counts, which were wrong |
| Let it wait for the Sync, and try all that follows first | [Built](bugs/postgres-requests-without-begin.md), in about 400 lines, and patched twice. A trial cannot foresee a fault, a definition's failure, or a statement that fails because of the DELETE itself. Each DELETE scanned twice |
| One commit for DELETEs and rows | The right end, but it needs a new kind of commit |
| **Refuse whatever follows it before the Sync** | Chosen. The DELETE runs at the Sync, when nothing else can fail. It takes about 70 lines |

**What may still come between.** Taken to the letter, the rule would refuse every DELETE of a driver that sends a Flush before each Sync, as pg8000 does. A Close cannot fail, so it is allowed too, and its answer waits.
A Flush is allowed if more bytes have come already. If none has, the client may be waiting for the count and may then send anything, so the DELETE is refused. Either way it runs only at a Sync.

**Simple queries are unchanged.** Each statement of one is final by itself, INSERTs too, and an error says how many took effect. No driver reports counts for them.

**Cost.** `executemany` of several DELETEs, and a batch that deletes a day and inserts it again, get `25001`. They need a Sync after each DELETE, which is what sending it by itself does.

**Test.** `PostgresBlocksTest.aDeleteThatDoesNotEndItsBatchIsRefusedBeforeItRuns`, and in `test_postgres.py` the tests of pipelines and of each driver.
