# After `discard-logs`, a running node sealed the discarded rows

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Three voters lost their disks while two other nodes ran on. After `discard-logs`, some discarded rows were in the tables,
their retries doubled, those partitions never became durable again, and a restart lost rows that the restored cluster had acknowledged.

**Cause.** A running node changed incarnation part by part, each on its own thread. The new incarnation's sealer read the old logs before
the log's thread had discarded them, and committed those rows after the partition's new leader had started from the catalog's earlier end.

**Fix.** One run of a node now lives in one incarnation. A registration says which one the run has been a member of. The controller of any
other refuses it and tells it that it has been replaced, and `NodeRuns` then closes the whole node and starts another in the same process. The link
also publishes no state of a second incarnation, in case an old registration arrives late. A new run discards older logs before it publishes any to
readers. The code that changed incarnation in the log, the lake and the link is deleted.

The review proposed only that the node restart when it sees the new state. That leaves a moment in which the new cluster lists the old run as a leader
and can send it writes and reads, while it still leads its old partitions. So the old run is never made a member.

**Cost.** A survivor drops its clients' connections once, and joins a few seconds after the restore instead of with it. If the restore needs that very
node to place tables, a `discard-logs` sent through it can lose its answer. Registrations and the controller's answers have new fields.

**Tests.** `RestoreTest.aRunThatOutlivesARestoreHearsNothingOfItAndOnlyANewOneJoins` is the deterministic one. `SurvivorsTest` runs the whole scene
on real nodes, with a view and an index; it does not force the race.
