# A node that started compiled all its views at once

**Found by** an independent tester's (a model's) check of a restart with 120 views, when it ran on a busy machine.

**How it showed.** A node had 132 threads, against the check's limit of 120. About 40 were the engine's. Release 0.3.0 had 120 there too. We first put an earlier failure of that check down to the load alone.

**Cause.** Every view is compiled on its first use, in DuckDB. While the SQL process was starting, each of those statements waited on a thread of its own, and took a place of `query.max_statements`.

**Fix.** A node compiles four views at a time.

**Cost.** A view's first use can wait for other views' turns.

**Test.** `ViewLayoutsTest`.
