# Writes that waited for a quorum outgrew the heap

**Found by.** An independent tester (a model), on limits and guards.

**How it showed.** With two nodes down, 60 gzipped CSV batches of 20 MB ended the third.

**Cause.** Only the packed body was counted. The decoded batch stayed until its timeout, outside any budget.

**Fix.** `RequestMemory` counts what a write, an INSERT or a large JSON call takes of the node's memory pool, from its first growth to its answer. Its size is not known beforehand, and waiting while holding would deadlock. So a decoder that finds no room lets go of everything, waits in turn for twice what it lacked, and starts over. After 10 s it gets `OVERLOADED`. Requests of up to 1 MiB have room of their own, so they pass a full pool. One request is charged at most five eighths of the requests' part: with the true figure, a row of 32 MiB would have had to wait until no query held a byte.

I meant to release a `durable` write's bytes once it is replicated, by writing at that level and then waiting. The log must see the true level, to refuse it in a store outage, so they are held to the end.

**Cost.** Under pressure a body can be decoded more than once. A node of 2 GiB holds about 128 MB of waiting large writes, and refuses more.

**Test.** `RequestMemoryTest`, and `HeavyRequestsTest.writesThatWaitAreCountedUntilTheyAreAnswered`.
