# A node left on the old prefix joined a restored backup

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A backup was restored to a new prefix and the voters were started on it, while one other node ran on with the old prefix. After
`discard-logs` it joined, and committed rows into the old prefix. They were acknowledged as durable, and were missing after the next restore.

**Cause.** A node worked out its cluster's ID once, at its start. One that had started before the record existed registered with ID 0 for as long as it ran,
and 0 fits every cluster.

**Fix.** Each registration carries the ID and incarnation of the latest state that the run has been a member of, and a restored backup has
[an ID of its own](132-old-folders-joined-a-restored-backup.md). The node is refused, and `/health` asks for its folder to be emptied. Nodes that will
be refused also no longer count toward the three that a restore needs to place tables on, which I saw while reading.

**Cost.** None.

**Test.** `IdentityTest.aNodeThatHasRunSinceTheFirstStartStaysOutOfARestoredBackup`.
