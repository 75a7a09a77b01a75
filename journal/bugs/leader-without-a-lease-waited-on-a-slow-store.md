# On a slow store, a leader without a lease never served again

**Found by** an independent tester (a model), on the fixes of identity, store and backup. Release 0.3.0 has it too.

**How it showed.** With a store at 6 s a request, two voters were paused for 15 s. Afterward all nodes stayed `waiting`, until the store went down altogether. A new cluster on such a store never served.

**Cause.** A leader without a lease needs a look at the record that began less than 10 s ago, since [a restore may have replaced it](../cluster-identity.md).
A look counted only once the keeper could rest, or after its next step. A slow keeper never rests, and its next step is another read, so every look was two requests old.

**Fix.** The keeper tells the leader as soon as a read has shown its own incarnation. The look still counts from its beginning, and for 10 s.
Counting from its end was rejected: a leader that is paused during the read would take an old answer for a new one.

**Cost.** None. The first lease must be granted in what a read leaves of the 10 s, so that takes longer as the store nears 10 s a request, where it counts as down.
Writes resumed after 7 s on a store at 6 s, and after 24 s (with a restart) at 8.5 s.

**Tests.** `ClusterRecordTest.aLeaderWithoutALeaseServesThoughTwoReadsOfTheRecordOutlastALease`. `RestoreSimulation` checks that no replaced leader is told so.
