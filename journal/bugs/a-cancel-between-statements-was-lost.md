# A PostgreSQL cancel between two statements was lost

**Found by** an independent tester (a model), on the clients and SQL answers.

**How it showed.** A block of thousands of short statements in one message often committed after its client had cancelled it.

**Cause.** A cancel completed the future of the statement that was running, and the next statement made a new one.

**Fix.** A cancel also marks the client's *turn*: the messages that it sends without awaiting an answer. No further statement of that turn starts, except a rollback.
Holding it until the next Sync was rejected: asyncpg prepares with a Flush, so a late cancel would have hit its next query.

**Cost.** None.

**Test.** `test_postgres.py::test_a_cancel_between_statements_stops_their_request_and_no_other`.
