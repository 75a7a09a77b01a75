# One flipped bit in a snapshot's digest kept another voter out, unseen

**Found by** an independent tester (a model), on the core. Its leads on missing files and on `caught_up` were real too.

**How it showed.** A voter started with one wrong digit in the `.md5` file beside its snapshot, and later led. A voter that needed the snapshot refused every copy. All nodes showed as `caught_up`,
and `system.failures` was empty, so a rolling restart would have gone on and lost the quorum. A voter that had lost its snapshots' folder never started either.

**Cause.** Ratis reads the digest from that file, which has no checksum, and sends it with the snapshot. The earlier fix for damaged snapshots checked only the snapshot itself.
A missing folder counted as a fault of the disk, which is waited out. And `caught_up` spoke only of a node's replicas.

**Fix.** `Snapshots` replaces Ratis's storage for them. It reads no digest, works one out from the checked snapshot, and makes its folder.
The test for that then hung: with entries missing between snapshot and log, Ratis looks for them without end and cannot be closed. So that gap is now looked for before it starts.
A voter that may not vote yet, or has lacked a committed change for 3 s, is not shown as `caught_up`. The second is also named in `system.failures`, whatever its cause.
The figure by which partitions move is left alone, since a voter that waits for another can still lead partitions.

**Cost.** `caught_up` stays false for a restarted voter while another is down.

**Tests.** `VoterDiskTest.aWrongDigestBesideTheLeadersSnapshotKeepsNobodyOut` and `aVoterThatHasLostItsSnapshotsFolderRejoins`, `CaughtUpTest` and `VoterLagTest`.
