# The shell gave an earlier query's cut

**Found by** an independent tester (a model), on the clients.

**How it showed.** After `\csv`, a query gave 350. At the cut that `\cut` then printed, it gave 100.

**Cause.** Only the table format reads the answer. The others pass it through, and left the last cut standing.

**Fix.** Each statement forgets the cut, and `\cut` says when it has none. Sending the cut of a CSV result in a header was passed over, since that of 2,000 partitions can outgrow what proxies allow.

**Test.** `StatementRunnerTest`. It was written with the fix; the tester's script showed the failure.
