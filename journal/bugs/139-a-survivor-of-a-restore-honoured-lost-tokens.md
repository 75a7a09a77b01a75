# A node that outlived a restore honoured lost tokens

**Found by** an independent tester (a model), on histories of requests.

**How it showed.** A query node had read a row that was not durable. The voters lost their disks, the cluster was restored, and the query node joined
again without a restart. It answered `after`, `at` and `since` for the lost row's token with 200 and without the row.

**Cause.** It remembered replicated positions, took them as proof, and kept that memory through the change of incarnation.

**Fix.** A node [starts afresh](101-discarded-rows-were-sealed.md) when its incarnation is replaced, so it has no such memory. Rows can also be lost
without a restore, when all of a partition's replicas lose their disks. That half has its own fix, in the memory itself.

**Cost.** None beyond that fix's.

**Test.** `SurvivorsTest`: each token that was at risk gets its row, or `POSITION_LOST`, alike on all five nodes.
