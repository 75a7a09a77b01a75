# A damaged copy of a list of dead rows was not fetched again

**Found by** an independent tester (a model), following leads.

**How it showed.** After one bit flipped in a cached list, that node's searches got `UNAVAILABLE` until `cache.verify_interval`.

**Cause.** The list's own checksums found the damage, but nobody told the cache. Only the store's copy was doubted.

**Fix.** The cache forgets the copy wherever a checksum fails. Checking whole lists when they are opened would spare the one failed read, but every read would pay for it.

**Cost.** None.

**Test.** `OpenListsTest`.
