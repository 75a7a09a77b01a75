# A follower applied a record that its disk had damaged

**Found by** an independent tester (a model), on disks.

**How it showed.** One bit flipped in the head of a recent record on a running follower, and nothing was logged. When that follower later led,
a durable batch was `not_written` and its resend doubled it, or a batch that was never sent was `written`.

**Cause.** `Replica.commit` read each record back through `peek`, which skipped the checksum to save the cost of the rows. A follower applies
records up to a whole seal interval or outage after it wrote them. The wrong producer state then went into snapshots under good checksums.
The search for old batches and the replay read in the same way. Even the checked read left out entries that were not yet synced, on the false ground that
such pages cannot have come back from the disk: the kernel may write a page out and drop it at any time.

**Fix.** `Wal` has one `read`, and it always checks. A mismatch stops the log and ends the process, and the replica is filled again after its restart.
Stored formats have no checksum of the head alone, and adding one would not have covered existing logs.

**Cost.** One more CRC32C pass over each record on each replica, and one for each follower on the leader; not measured. A search for a batch older than its
producer's last 32 now reads whole records, so it is paced at 16 MiB a tick. Producer state that was damaged before this fix cannot be told from good state.

**Test.** `LogPartTest.aFollowerStopsRatherThanApplyARecordThatItsDiskHasDamaged`.
