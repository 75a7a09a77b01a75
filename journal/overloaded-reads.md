# Reads that kept an overload going

**Problem.** A cold cluster of 300 [never recovered](runs-large-clusters.md#a-cluster-that-never-recovered-from-its-start) from its first reads. Three cold nodes on four shared cores did the same under
200 lookups a second: in 45 s they ran 27,672 statements and saw about 240,000 attempts, and a third of the reads failed. Reading the code gave these causes.

| Cause | Change |
|---|---|
| A node with 512 statements refused the next without a hint, so the client was back within 160 ms | It gives a hint, and the client doubles its pause at each refusal |
| When every node seemed to stall, the client sent each read to three | 256 copies, and then one for eight answers |
| A read that had waited half its timeout for a mirror began on the general path with all of it | One deadline |
| Queries started in order of arrival, so under a long queue each had almost no time left | The newest go first, and none starts with under a quarter of its time |
| When all queries were slow, each second every running one was ended for the next | Only quick queries earn that, apart from one a second. Beyond 24 nodes none is ended |
| A read over HTTP went on planning and waiting after its caller had left | It ends. One on the native port still runs to its deadline |
| Each read of a lagging view did the stage's work again, on up to 512 threads of each node | [A ration](../docs/internals/pieces.md#reading) for each node |
| A node that refused to read pieces was taken for failed, and its share was scanned | The read is refused |

The last two were seen on log nodes of two cores, where a view's lag reached 40 s.

We first served a backlog strictly from its newest end. Closed-loop readers replace each answered read at once, so the old ones would have waited until they failed. Every fourth turn now goes to the oldest.

## Measured

Three cold nodes shared two cores of an idle machine, without mirrors, under a tenth of `halyard`'s rows and twice its lookups, view reads and aggregates, for 55 s. There was one run of each build, with all
changes at once.

| | Outcome |
|---|---|
| Before | It had not ended when it was stopped at 130 s, and printed nothing |
| After | It ended at 129 s, with 11,285 right answers of at most 21,000 due, and none wrong. Acks took 25 s at the median |

**So the overload is bounded, and not cured.** That load is beyond those cores, and the writes fell behind with the reads: the log's threads had 0.15 of the two cores. Half of the trips were wasted, probably on
lapsed leases, and their reads then cost the general path too. Refusing reads does not give the log its CPU while those that are admitted have as much right to it. Nothing here has yet been measured on a large cluster.
