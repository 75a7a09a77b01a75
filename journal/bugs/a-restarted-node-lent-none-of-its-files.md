# A restarted or slow node lent none of its files

**Found by** a developer (a model), in `bench/stalls slow-store --store narrow` on starved cores.

**How it showed.** One node had returned and been marked slow, and a second was restarted. Lookups on the third were refused for 45 s, until the second was back. That node had 13 more objects open in its cache and a full line for the store, and asked no peer for them.

**Cause.** A node that is off duty loses its `query` role, so nobody asked it for a cached file. And it would have lent none from before its restart, since only memory says which are recent.
The files were thus on a running node's disk, and were fetched at 13 kB/s. This was traced by metrics and reading; the files' names were not recorded.

**Fix.** While the store is slow or down, a node lends whatever it has cached, and a reader also asks up to two nodes that are slow or preparing.

**What failed or was guessed wrong.** The count of cache misses hardly moved, which seemed to clear the cache.

**What is left.** Both nodes must know that the store is slow. A restarted writer does not renew the second copies of its earlier files.

**Cost.** On a slow store, a read that no node can serve asks up to two more, for at most a second each.

**Test.** `CacheReplicatorTest.inAnOutageAWriterLendsItsFileThoughItHasRestartedAndIsOffDuty`.
