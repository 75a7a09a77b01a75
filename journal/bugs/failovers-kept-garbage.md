# Failovers kept garbage without end

**Found by** a soak test. With a committer that paused every 20 s and a `catalog.snapshot_retention` of 30 s, no replaced file or metadata was ever deleted.

**Cause.** A committer knows which versions named an object only if its own commit removed it. Its successor finds the object by a listing, and took it to have been in the table until that moment.
So the newest long-lived snapshot seemed to need it. If the committer changed again before that snapshot expired, the next one began anew. With the defaults, one failover in 75 minutes was enough.

| Option | Verdict |
|---|---|
| Store the list of garbage with the table | Reasoned. It is one more object to write at each commit, and the listing is needed anyway for failed uploads |
| Follow the chain of old roots | Reasoned. They are garbage too, so the chain has gaps |
| **Ask each long-lived snapshot** | Built. If an object was already condemned in one, and that does not name it, then no later version does. It costs a root for each snapshot, and the manifests that have changed since |

A data file counts as condemned only after two listings, so after a failover it can outlast its time by one snapshot, which is 15 minutes. A committer still deletes nothing in its first `gc.grace`.

**Tests.** `TableMaintenanceTest.garbageGoesAlthoughNoCommitterLastsAsLongAsTheSnapshots` failed before. `KeptSnapshotsTest` has the objects that must stay.
