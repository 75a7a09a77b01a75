# A cursor waits for its own connection's cursors

**Found by** an independent tester (a model), on the PostgreSQL port.

**How it showed.** Opening four cursors on a keyed table waited for 250 s. Run again on 1.3 million keys, two cursors opened, and the third waited out its timeout.

**Cause.** By reading, an open cursor keeps its place among `query.long_concurrency`, which is 2 on a small node. The next long query waits for a place that only its own connection could free.

**Fix.** None yet, and none was tried. It should be refused at once, but `QueryAdmission` knows a query's principal and program, not its connection.

**Test.** None yet.
