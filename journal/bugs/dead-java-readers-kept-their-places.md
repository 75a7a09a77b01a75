# A Java client that died in mid-result kept its query's place

**Found by** an independent tester (a model), on the fixes to SQL and the clients.

**How it showed.** Two clients read a first page and were killed. Their queries kept both of the node's places for long queries, and others got `OVERLOADED` for 30 s.

**Cause.** The native port told a handler that its caller had gone only until the request was answered. A result that waited between pages belonged to no connection, and a request for a later page was never told.

**Fix.** A result belongs to the connection that asked for its latest page, and is cancelled when that closes. The first page's connection would not do, since the client reads later pages on another.

**Cost.** A reader whose connection closes between two pages used to go on over a new one. It now gets `TIMEOUT` and must run the query again.

**Tests.** `AbandonedResultsTest`.
