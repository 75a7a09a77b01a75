# The leader's damaged snapshot kept a voter out

**Found by** an independent tester (a model), on what disks do to the core.

**How it showed.** One bit flipped in the running leader's newest snapshot. A voter that needed it never caught up, and filled its disk with failed transfers.

**Cause.** A snapshot was checked only when it was loaded. Ratis sends the file as it lies on the disk, again and again.

**Fix.** A voter keeps its newest snapshot's bytes in memory. As leader it checks the file before each part leaves, and every second in case it has gone, and
writes it again if it is wrong. A part that was read from the damaged file is not sent.

**Cost.** The memory of one compressed state, and one read of a small file each second on the leader.

**Test.** `VoterDiskTest.aLeaderSendsNoDamagedSnapshot`.
