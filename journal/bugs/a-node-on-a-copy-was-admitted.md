# A node that ran on a copy of the store was admitted

**Found by** an independent tester (a model), on nodes' identities.

**How it showed.** A rehearsal ran on copies of the folders and the store. Its voters were stopped and the real ones started, while its fourth node ran on for 15 s. The real table then had
rows of the rehearsal, and no later write became durable.

**Cause.** Neither a greeting nor a registration named the sender's store. The node would have proved its store again once it saw new runs of the voters, but it went on serving without that.

**Fix and cost.** Those of [the voters that took a rehearsal's state](a-rehearsal-on-a-copy-leaked-into-the-cluster.md). Registration crosses clusters, but no longer stores.

**Test.** `StoreProofTest.aNodeThatRunsOnACopyIsNotAdmitted`.
