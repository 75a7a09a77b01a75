# A read outlived its client unless it began with SELECT or EXPLAIN

**Found by** an independent tester (a model), on limits and guards, for `EXPLAIN ANALYZE`; the rest by a developer (a model), reading that fix.

**How it showed.** A statement that began with a comment, WITH or FROM ran on until its timeout after its HTTP or Java client had left.

**Cause.** Reads were told from changes by the first word of the text.

**Fix.** The coordinator decides, once it has parsed the statement.

**Cost.** None. On the PostgreSQL port a closed socket is still noticed only when there is something to send, as in PostgreSQL.

**Test.** `AbandonedReadsTest`. It fails without the fix.
