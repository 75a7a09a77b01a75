# The next run of a job got the last run's answer

**Found by** an independent tester (a model), on the clients.

**How it showed.** A job made its table anew each night, and filled it by a statement with the sequence 0. One answer was lost, and `status` said `written`.
The next night the same client reported "100 rows, durable", and the new table was empty.

**Cause.** Both clients keep the table of a statement in doubt. Only another attempt removed that entry, so the next run went to the old table.

**Fix.** A status call that is answered removes the entry. So does `NOT_FOUND`, since a dropped table will never say more.
A job can also give up without asking. Its next run then looks just like a retry, so the client looks the name up each time, and refuses if it means another table.
The error has the outcome `unknown`, and names both IDs. The ruling asked only for the first half, which would have left that wrong answer.

**Cost.** One more round trip for a caller's own retry. After a swap of names, that retry needs `table_id`, or a status call in its place.

**Test.** `test_statements_in_doubt.py`, and `QueryTest.aStatementInDoubtReachesNoOtherTableUntilItIsSettled`.
