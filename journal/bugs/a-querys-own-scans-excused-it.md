# A query's own scans excused it

**Found by** a developer (a model), on a table with a DELETE.

**How it showed.** A query that ran alone and can never fit sometimes got the retryable `OVERLOADED` instead of `TOO_LARGE`.

**Cause.** One of its statements feeds another, and each counted as the other's rival for memory.

**Fix.** `StatementOrigin` knows a query's statements by their deadline or their start time, so no message changes. One that reads a stream is no rival of the others. Two plain scans still are, since they may fit one after the other.

**Cost.** Two queries that begin in the same microsecond can be taken for one, and one of them be blamed for the other's memory.

**Test.** `EngineProcessTest.aStatementIsNotExcusedByTheOneThatFeedsIt`.
