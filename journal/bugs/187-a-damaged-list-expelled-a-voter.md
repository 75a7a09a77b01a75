# One voter's damaged list expelled a healthy voter

**Found by** an independent tester (a model), on what disks do to the core.

**How it showed.** One bit flipped in a name in `raft-meta.conf`. When that voter next led, it committed the list, and the voter with the real name was out for good.

**Cause.** Ratis keeps the list without a checksum, and each new leader writes its own into the log.

**Fix.** The voters are fixed for a cluster's life, so the file is deleted at each start, and the list comes from the settings and the checksummed log. That would let
a changed `cluster.voters` change the quorum with no joint step. So the folder has a checked list of its own, and a voter whose settings differ from it says so and takes no part.

A log of an earlier release may already hold a wrong list. A leader that finds one has Ratis change it to the settings' by a joint step.

**Cost.** One more file in `control/`.

**Tests.** `VoterDiskTest.aFlippedBitInOneVotersListExpelsNobody`, `aVoterDoesNotTakeOtherVotersFromItsSettings` and `aVoterThatTheLogHasAlreadyExpelledIsTakenBack`.
