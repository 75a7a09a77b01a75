# Voters took the state of a rehearsal on copies

**Found by** an independent tester (a model), on nodes' identities.

**How it showed.** A cluster was stopped, and its folders and its store were copied. A rehearsal ran on the copies at the same addresses, and dropped a table. The machines were
then switched back 10 s apart. The real cluster lacked that table, had the rehearsal's rows in another, and could make no later row of it durable.

**Cause.** A copy has the cluster's ID and incarnation, which were all that [the earlier fix](voters-took-another-clusters-log.md) compared. Two returned voters were a majority for the store's proof,
and then took the longer log of the rehearsal's third. Nothing asked whether that one had their store.

**Fix.** A node's greeting has digests of every address that it knows for its store: its own, and those of the voters that have proved to share it. Only the store's proof passes between nodes
that know no common address. Two members always know one, since each knows a majority's, so the check needs no store and no proof between each pair, also behind gateways of their own.

A node that shares no address with the leader no longer hears of the voters' restarts, which had made it prove its store again. So it also asks them while it hears no controller. It goes only by a voter
that has a proof of its own, or two voters with a mistyped `store.url` would stop every node. Equal addresses alone were rejected, since gateways differ, and so was a proof between each pair, which an outage would block.

A copy that is served under the original's address is still not told apart. Nor is any by a node from a folder of 0.3.0 that has joined in doubt during an outage, until it has its proof.

**Cost.** The nodes' protocol has a new version. A node without a controller asks the voters twice a second. If all the voters that it knew come back with other addresses for the store, a running node counts as down until it has a new proof.

**Test.** `StrangersTest`, and in `StoreProofTest` `votersThatComeBackOneByOneFromCopiedFoldersTakeNothingFromTheCopy`.
