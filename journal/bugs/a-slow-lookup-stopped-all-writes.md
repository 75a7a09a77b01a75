# A slow lookup of a dead node's name stopped all writes

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** One node of four was killed, and lookups of its name then timed out. The other three stood still for 10 to 20 s at a time, until it was replaced.

**Cause.** A name was looked up by whoever dialled, often the log's thread, under a lock for all peers. The Java client's code did the same.

**Fix.** A connection looks its name up on a thread of its own (`NameLookups`), and meanwhile is like one to a host that does not answer.

**Cost.** A short-lived thread for each connection to a name.

**Test.** `NameLookupsTest`, whose first test fails without the fix.
