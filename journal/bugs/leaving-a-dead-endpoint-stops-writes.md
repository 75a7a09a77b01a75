# Moving the voters off a dead endpoint stops writes

**Found by** an independent tester (a model), on the fix for rehearsals on copies.

**How it showed.** The store's endpoint died, and the voters were restarted one by one with another. Ingest nodes that kept the dead one lost their leases, and took no write until they were restarted. 0.3.0 serves throughout.

**Cause.** Since [that fix](a-rehearsal-on-a-copy-leaked-into-the-cluster.md), nodes talk only if they share an address of the store. The voters drop the old one, and the others cannot prove the new one.

**Still open.** No fix has been tried.

**Test.** `StoreProofTest.expectedFailureOfANodeThatKeepsADeadEndpointWhichTheVotersHaveLeft`.
