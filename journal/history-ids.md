# Tokens and saved views name their history

**Problem.** Two clusters that went on from one plain copy of the store were kept apart only by [a random range of epochs](bugs/two-clusters-from-one-plain-copy-share-positions.md).
About once in 65,000 for each epoch of a partition they met, and one's tokens and saved views then passed in the other. Two restores of one backup could meet too, if one
had leapt to where the clock put the other. `RestoredNumbersTest` showed both as expected failures. Each earlier fix had made one more number improbable: epochs, schema
versions, field IDs, views' IDs. None could say "this is not ours".

**Decision.** Each first start and each restore draws a 63-bit ID, as PostgreSQL gives each recovery a timeline. The cluster's record lists the ancestors. Tokens,
acknowledgments and manifests carry the ID. The options below were reasoned about, and only the chosen ones were built.

| Question | Chosen | Instead of |
|---|---|---|
| What names a fork | The ceiling on epochs of the record that the restore started from, and each table's schema version | A cut for each table. Partitions already keep each epoch's surviving end, so the ceiling implies that cut. The cuts would put 2,000 positions for each table and restore into a record that is rewritten at every statement, and a table with a missing pointer has no cut to give |
| Where the ID goes in a token | After all that 0.4.0 reads, under a flag, as runs over the marks and cuts | A version 2, which the 0.4.0 Java client refuses. Or one ID for the token: a `TokenSet` that outlives a restore merges two histories, and must still fail if a part would |
| Where it is checked | In `Stages`, through which every cut and wait goes. Short reads are offered only tokens of this history | In each read path: mirrors and trips needed no change. Or as a request enters the node: that cannot know the statement's tables, and a token asks nothing of a query on another table |
| An acknowledgment's history | The one that wrote the batch | The current one. A retry after a restore would get another token than its original, and a sibling would refuse it though it has the row |
| A cut's history | The current one | The oldest that has its rows. A cut also names a schema version, which two siblings can both give out |
| A cluster that an earlier release started | Its cluster ID plus its incarnation | No ID until the first restore, which leaves every existing cluster unprotected. Or a random one at the upgrade: that needs the store, and a backup from before the upgrade would refuse all later cuts |
| A record that is older than its tables | An ancestor without an ID, up to the tables' highest epoch | Refusing the tokens of rows that are there. Nothing says who wrote them, so positions alone decide, as before |

**Wrong guesses.**

- That an epoch tells which history wrote it. A table starts at epoch 1 whenever it is created, so the acknowledgments of a table newer than the fork named the ancestor.
  They were valid, but every read with one left the short path. `RestoredCutTest.aShortReadChecksTheHistoryOfAnAck` found it. `History.idAt` now asks whether the ancestor had the table.
- That positions are all that forks. After a plain copy, both sides give the next schema version to different columns. So `at` refuses an ancestor's cut under a later schema, and
  a manifest records its schema too.
- That a start record from beyond the fork could be left to the logs to call lost. If the epochs meet, the log has that position, after other rows. It is replaced by its last row first.

**What went.** Restored views and indexes got new IDs by a salt, against nodes of the old cluster that still ran on the store. Their manifests now say whose they are.
A restore also skipped 1,000 to 1,999 field IDs, for clients that named no columns, which are now refused.

**What stays, and why.** Positions in rows have no ID, and the 0.4.0 Java client drops it from a token that it parses or merges. So the ceiling, the random range of epochs, the numbering of a backup by the
clock and its skipped schema version all stay, as does the question to the controller about an epoch that it never issued.

**Cost.** An acknowledgment has 8 more bytes on the native port, and its token 10 more: 38 characters in place of 24 for a row in epoch 1. The leader looks through the list of ancestors, which is empty
until the first restore. Each restore adds an ancestor to the record, with a number for each table. A cut of a sibling is now refused even if it has only rows that both share; `after` used to take it.

**Room for DELETE.** The same change lets a token list a count of DELETEs for each table, so that the layout is extended once. Clients keep and merge the counts, and nodes refuse any.

**Tests.** `RestoredNumbersTest`, `FirstEpochsTest`, `RestoredCutTest`, `ManifestsTest`, `TokenTest` and `TokenSetTest`. No test can make two draws meet, so they give a cluster its own positions under another ID.
