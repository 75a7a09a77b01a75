# A commit named a file that had gone to another store, and durable rows were lost

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** In two ways. After a move of the store, a node that was left running sealed its rows into the old one, and a moved node committed the file.
And while the store's address led to an old copy, seals went there and were refused; once the right store was back they were offered again and taken.
Each time the rows were called `durable`, and after the loss of all disks every query of the table failed with "There is no object".

**Cause.** A committer took an upload's acknowledgment for proof that its own store had the object. The guards against old copies covered only the store
that a commit goes to. Merges, retention's rewrites, checkpoints, the pieces of views and indexes, and a commit's own metadata had the same gap.

**Fix.** Before each PUT of a pointer or of a manifest of pieces, also a repeated one, the committer looks for every new object that it leads to. A change with an absent
object fails, and its owner seals, merges or saves again. Absent metadata is written again.

At first such a change was refused like a duplicate. A node that stayed on the wrong store then sealed 1,400 files in under a minute, and nothing said why
its rows did not become durable. Now the sealer waits a second, and the failure is named.

Naming the store in each proposal was rejected: in the second case its address never changes. So was looking while the metadata is uploaded, which
saves a round trip but misses a failover during those uploads. A node that doubts its store still commits nothing, since a look passes in the wrong store too.

No request can test one object and write another. So a store that is exchanged between the look and the first PUT, for one with the very same pointer, can still be given a name that it lacks.

**Cost.** A commit takes three round trips instead of two, and one more for each 16 files. Each new object costs a GET of one byte. No format, message or right changes.

**Test.** `StrayUploadsTest` and `ManifestsTest`.
